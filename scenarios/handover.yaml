# The leader is stopped with SIGTERM three times, as in a rolling upgrade, beside 30,000 resting orders.
standing: {orders: 30000, skew: 1.0, reach: ["-0.20", "-0.04"], lifeSec: 300}
limits: {orderSize: 10000000, orderValue: "10000000", position: 1000000000}
durationSec: 70
events:
  - {atSec: 5, do: stop, target: leader, forSec: 3}
  - {atSec: 30, do: stop, target: leader, forSec: 3}
  - {atSec: 55, do: stop, target: leader, forSec: 3}
