# The peak beside 100,000 stops that the market is far from. Compare its p99 with desk-peak's.
standing: {orders: 100000, skew: 1.0, stopReach: ["0.20", "0.40"], reach: ["0.00", "0.04"], lifeSec: 100000}
