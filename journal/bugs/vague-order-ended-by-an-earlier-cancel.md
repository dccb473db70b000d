# A held-up mass cancel ended a later order that had a vague date

**Found by** `RandomEnginesTest`.

**How it showed.** After a stall, a mass cancel ended an order that was sent seconds after it, and was confirmed.

**Cause.** An order kept only the start of its date, which was the start of the stall.

**Fix.** An order whose date spans over 10 ms keeps all of it. A cancel ends it only if it covers the whole span, or follows it on one connection. If the dates overlap, the order is spared and the cancel is not confirmed.

**Cost.** More held-up cancel-alls get 503 or 531 = 0. So does one behind which its trader has opened over 4,000 orders on a shard.

**Test.** `RandomEnginesTest`, which now judges by true times, and `CancelAllTest.anOrderWithAVagueDateGoesOnlyIfItSurelyCameFirst`.
