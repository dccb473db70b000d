# The cluster that lab/drills/customers.py fills with two million accounts: one instant, faultless venue with deep books.
cluster: {routers: 3, shards: 3}
traders: 2
contracts: 330
market: {updatesPerSec: 2000, movesPerSec: 0, rivalTakesPerSec: 0, topSize: 100000, refillMs: 10}
faults: {lateAck: 0, lostAck: 0, lateOrder: 0, lostOrder: 0, lateAnswer: 0, lostAnswer: 0, lateReport: 0,
         lostReport: 0, repeatedReport: 0, reject: 0, vagueReject: 0, partialFill: 0}
venues:
  alder: {latencyMs: {median: 0, p99: 0}, feedLagMs: 0, messagesPerSec: 100000, fee: {taker: {quadratic: "0"}}}
  birch: null
  cedar: null
  dogwood: null
  elm: null
  fir: null
events: []
