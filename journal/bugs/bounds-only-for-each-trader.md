# Cancel-alls and FIX sessions were bounded only for each trader

**Found by** listing [what callers can fill](../../docs/scale.md#what-callers-can-fill). Neither was staged on real processes.

**How it showed.** On a simulated heap of 1 MB, a leader kept all 10,000 cancel-alls that 20 traders sent at once. Each FIX session could hold megabytes, and a router takes 10,000 of them.

**Fix.** `CancelAllHandler` counts sweeps and waiting callers for the shard, and each trader keeps a small share. `SessionBudget` weighs all sessions every 50 ms. It first refuses the busiest ones' requests, and then logs the heaviest out.

**Cost.** A session that is logged out leaves its requests to its engine's replay, and its cancels past the first 100 may be among them. A request counts as 2 KB, which is an estimate.

**Test.** `OrderBudgetTest.cancelAllsHaveABoundForTheShardAndEachThatSelectsAnOrderIsCarriedOut` and `SessionBudgetTest`. `FullQueuesTest` covers three older bounds.
The tests of 400,000 open orders, the positions' bytes, 5,000 uncommitted entries and 30,000 renewals [came later](../leads/load.md).
