# The cluster for `crossvenue bystander`, which sends its own orders. The position limit is checked on each, and never reached.
traders: 100
contracts: 300
market: {updatesPerSec: 20000}
limits: {position: 1000000000}
faults: {lateAck: 0, lostAck: 0, lateOrder: 0, lostOrder: 0, lateAnswer: 0, lostAnswer: 0, lateReport: 0,
         lostReport: 0, repeatedReport: 0, reject: 0, vagueReject: 0, partialFill: 0}
