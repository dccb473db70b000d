routers:
  - {peer: 127.0.0.1:7190, http: 127.0.0.1:8190, fix: 127.0.0.1:9190, dataDir: router-0}
venues:
  acme: {adapter: acme, jar: ../acme.jar, orders: 127.0.0.1:6190, finality: none, tick: "0.01", fee: {}}
contractsFile: contracts.csv
