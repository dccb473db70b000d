# One contract's price falls through 20,000 small resting bids. `timeToAck` is the bystanders'.
standing: {orders: 20000, skew: 10, reach: ["-0.10", "-0.04"], lifeSec: 1000000}
orders: {buyShare: 1, size: {median: 5, p99: 20}}
market: {updatesPerSec: 20000, movesPerSec: 0, rivalTakesPerSec: 0}
warmupSec: 15
durationSec: 6
events:
  - {atSec: 1, do: jump, contracts: 1, by: "-0.20"}
