# A simulated venue for a trial of cluster.yaml. Paths are relative to where it is started.
name: alder
fix: 10.0.0.20:6100
feed: 10.0.0.20:6101
tls: {authority: ca.pem, certificate: venue-alder.pem, key: venue-alder.key, mutual: true}
record: alder.jsonl
contracts: 3
venueCount: 2
venueIndex: 0
market: {updatesPerSec: 200, listedShare: 1, spread: "0.03", venueGap: "0.01", topSize: 685, levels: 15, refillMs: 250}
venue:
  finality: ordered
  tick: "0.01"
  fee: {taker: {quadratic: "0.07"}, maker: {quadratic: "0.0175"}, roundTo: "0.01", rounding: up}
