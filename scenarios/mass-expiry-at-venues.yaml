# As mass-expiry.yaml, on venues that take an order's expiry and end it by themselves.
standing: {orders: 50000, skew: 1.0, reach: ["-0.20", "-0.04"], lifeSec: 1000000, expireAfterSec: 32}
market: {updatesPerSec: 20000}
warmupSec: 10
durationSec: 15
events:
  - {atSec: 6, do: jump, contracts: 20, by: "0.08"}
venues:
  alder: {expiry: exact}
  birch: {expiry: exact}
  cedar: {expiry: seconds}
  dogwood: {expiry: exact}
  elm: {expiry: exact}
  fir: {expiry: seconds}
