# 30,000 orders rest on one contract, for a kill switch. About 25 s after the traders have connected, run:
#   ./crossvenue admin kill contract C0 --cluster D
standing: {orders: 30000, skew: 10, reach: ["-0.20", "-0.04"], lifeSec: 1000000}
orders: {skew: 0}
market: {updatesPerSec: 20000, movesPerSec: 10}
warmupSec: 10
durationSec: 12
