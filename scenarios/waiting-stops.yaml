# The peak beside 100,000 stops that begin far from the market. The busiest contracts wander, and reach some thousands of
# them in a minute. So compare report.json's series with desk-peak's, as well as the whole p99.
# journal/working-orders.md has a stopReach and seeds with which all of them wait.
standing: {orders: 100000, skew: 1.0, stopReach: ["0.20", "0.40"], reach: ["0.00", "0.04"], lifeSec: 100000}
