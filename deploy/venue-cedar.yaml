# A simulated venue for a trial of cluster.yaml. Paths are relative to where it is started.
name: cedar
fix: 10.0.0.20:6200
feed: 10.0.0.20:6201
tls: {authority: ca.pem, certificate: venue-cedar.pem, key: venue-cedar.key, mutual: true}
record: cedar.jsonl
contracts: 3
venueCount: 2
venueIndex: 1
market: {updatesPerSec: 200, listedShare: 1, spread: "0.03", venueGap: "0.01", topSize: 685, levels: 15, refillMs: 250}
venue:
  finality: deadline
  tick: "0.001"
  fee: {taker: {quadratic: "0.05"}, roundTo: "0.00001", rounding: down}
