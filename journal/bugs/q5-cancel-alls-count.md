# Cancel all kept its count after the page had gone offline

**Found by** a model-run tester.

**How it showed.** The dialog said "5 open orders", and ended 8.

**Cause.** It counted again only when an order changed, and an offline page hears of none.

**Fix.** It also counts again when the list of orders goes stale or comes back.

**Test.** `ShardDownTest.cancelAllGivesUpItsCountWhenThePageGoesStale`.
