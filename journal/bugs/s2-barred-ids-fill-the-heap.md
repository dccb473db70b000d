# Barred ids ran a majority out of memory

**Found by** a model-run tester of the replicas.

**How it showed.** 200 traders cancelled unknown ids, each within its limit. After 506,481 bars, two routers of three ran out of a 512 MB heap.

**Cause.** Barred ids and cancel-alls were bounded only for each trader.

**Fix.** `BarBudget` bounds both for the shard, by its share of the heap. A new barred id past the bound gets 429, and each trader keeps a share that others cannot take.
A cancel-all is never refused: the older bars of those who have most are merged. Merged bars now keep their selections where there are few, so a thousand cancels of one contract bar no submit in another.
FIX checkpoints and epochs had the same mistake. Once a shard has many, each Logon of a trader with over eight drops that trader's oldest.

**Cost.** A shard keeps at most 60,000 barred ids, so a trader may be refused before its own 10,000.

**Test.** `OrderBudgetTest.barredIdsHaveABoundForTheShardAndEachTraderKeepsAShare`, and `StandingCancelsTest.manyTradersCancelAllsKeepWithinTheShardsBoundsAndCostAQuietTraderNothing` with the one before it. `SessionCrowdTest` covers the sessions.
