# flood.yaml, with traders who never drop an order. They queue it, try every router, and repeat it while its outcome is unknown.
# On a machine that cannot refuse them as fast as they send, their repeats are dismissed: see "Overload" in docs/scale.md.
warmupSec: 30
durationSec: 25
market: {updatesPerSec: 20000}
faults: {lateAck: 0, lostAck: 0, lateOrder: 0, lostOrder: 0, lateAnswer: 0, lostAnswer: 0, lateReport: 0,
         lostReport: 0, repeatedReport: 0, reject: 0, vagueReject: 0, partialFill: 0}
orders: {perSec: 1000, rampSec: 10, skew: 0.5, traderSkew: 0.5, iocShare: 0.9, gtdLifeMs: [1000, 4000], cancelShare: 0.5, dropAfterMs: null}
venues:
  alder:   {messagesPerSec: 100000}
  birch:   {messagesPerSec: 100000}
  cedar:   {messagesPerSec: 100000}
  dogwood: {messagesPerSec: 100000}
  elm:     {messagesPerSec: 100000}
  fir:     {messagesPerSec: 100000}
events:
  - {atSec: 2, do: rate, perSec: 20000}
  - {atSec: 17, do: rate, perSec: 1000}
