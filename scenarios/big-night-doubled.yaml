# big-night with every rate and burst doubled. The final has a shard of its own, beside four for the rest.
warmupSec: 30
durationSec: 50
cluster: {routers: 3, shards: 4, ownShards: [C0]}
traders: 6000
contracts: 30000
market: {updatesPerSec: 400000, movesPerSec: 200, skew: 0.9, topSize: 2500, refillMs: 150, rivalTakesPerSec: 4000}
orders: {perSec: 6000, rampSec: 20, skew: 1.3, traderSkew: 0.5, size: {median: 40, p99: 3500}, buyShare: 0.65, iocShare: 0.9}
limits: {orderSize: 10000000, orderValue: "10000000", position: 1000000000}
readers: {listsPerSec: 400, booksPerSec: 2000}
venues:
  alder:   {messagesPerSec: 20000}
  birch:   {messagesPerSec: 20000}
  cedar:   {messagesPerSec: 20000}
  dogwood: {messagesPerSec: 20000}
  elm:     {messagesPerSec: 20000}
  fir:     {messagesPerSec: 20000}
events:
  - {atSec: 10, do: jump, contracts: 3, by: "0.06"}
  - {atSec: 10, do: rate, perSec: 8000}
  - {atSec: 10, do: burst, contract: C0, orders: 20000, withinMs: 5000, side: buy, iocShare: 1}
  - {atSec: 15, do: rate, perSec: 6000}
  - {atSec: 32, do: burst, contract: C0, orders: 10000, withinMs: 5000, side: both, iocShare: 1}
  - {atSec: 34, do: kill, target: leader, forSec: 5}
