# What each router plays inside its own process when it starts, to warm up. It raises the rate, and stops early.
# Everything is short, so that a few seconds see orders rest, move, expire, go unknown and be archived.
warmupSec: 0
durationSec: 600
cluster: {routers: 1}
traders: 90
contracts: 100
market: {updatesPerSec: 30000, movesPerSec: 100, rivalTakesPerSec: 300, refillMs: 50}
orders: {perSec: 300, gtdLifeMs: [100, 1000]}
faults: {lateMs: [100, 300]}
venues:
  alder:   {messagesPerSec: 30000}
  birch:   {messagesPerSec: 30000}
  cedar:   {messagesPerSec: 30000}
  dogwood: {messagesPerSec: 30000}
  elm:     {messagesPerSec: 30000}
  fir:     {messagesPerSec: 30000}
