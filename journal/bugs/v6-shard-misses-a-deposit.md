# One shard never saw a deposit at Kalshi

**Found by** a model-run tester of the connectors.

**How it showed.** 30 s after the cash rose from $100 to $100,000, a buy ended `no-funds`.

**Cause.** Kalshi answers one read of the balance a second. Each shard read every 2 s exactly, so one could always come just after another.

**Fix.** Each read follows the last by a random 1 to 3 s.

**Cost.** None. With many shards, each hears the balance less often, since they share that one read.

**Test.** `KalshiBalanceTest`.
