# One file for the whole cluster, the same on every machine. docs/configuration.md has every key.
routers:
  - {peer: 10.0.0.10:7100, http: 10.0.0.10:8100, fix: 10.0.0.10:9100, dataDir: /var/lib/crossvenue}
  - {peer: 10.0.0.11:7100, http: 10.0.0.11:8100, fix: 10.0.0.11:9100, dataDir: /var/lib/crossvenue}
  - {peer: 10.0.0.12:7100, http: 10.0.0.12:8100, fix: 10.0.0.12:9100, dataDir: /var/lib/crossvenue}

venues:
  alder:
    orders: 10.0.0.20:6100
    feed: 10.0.0.20:6101
    finality: ordered
    tick: "0.01"
    fee: {taker: {quadratic: "0.07"}, maker: {quadratic: "0.0175"}, roundTo: "0.01", rounding: up}
    messagesPerSec: 3000
  cedar:
    orders: 10.0.0.20:6200
    feed: 10.0.0.20:6201
    finality: deadline
    tick: "0.001"
    fee: {taker: {quadratic: "0.05"}, roundTo: "0.00001", rounding: down}
    messagesPerSec: 3000

# Only init reads these. Afterwards operators change them on the running cluster.
contractsFile: contracts.csv
tradersFile: traders.csv
limits: {orderSize: 100000, orderValue: "50000"}
