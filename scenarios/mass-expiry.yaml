# 50,000 resting orders expire together, early in the timed part, while prices move. `timeToAck` is the bystanders'.
standing: {orders: 50000, skew: 1.0, reach: ["-0.20", "-0.04"], lifeSec: 1000000, expireAfterSec: 32}
market: {updatesPerSec: 20000}
warmupSec: 10
durationSec: 15
events:
  - {atSec: 6, do: jump, contracts: 20, by: "0.08"}
