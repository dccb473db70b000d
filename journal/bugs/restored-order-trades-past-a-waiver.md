# After a restore and a waiver, a stop of the backup traded again

**Found by** a model-run tester of the operator's tools.

**How it showed.** A stop for 100 waited in the backup, and later filled at birch. The backup was restored while birch was away and waived. The stop triggered again and sold another 100 at alder.
If only birch could take it, birch got the same child twice on its return. Its list then matched the log, so the loss was never noticed.

**Cause.** An order from before the start was held only while a venue was awaited, and a waiver ended that. The rule for waived venues guarded forgotten submits, but not forgotten children of known orders.

**Fix.** Such an order sends nothing while a restore may have hidden a child of it: while a venue that it may use is unchecked, or for good if that venue cannot list or has retired. `--nothing-restored` lifts that.
It does not matter whether the contract is listed on that venue, since the listing may be among what was lost.

That made another bug worse, so it is fixed too. A venue that retired, or could not list, left a lasting doubt even after `--nothing-restored`. It now does so only if the shard is in doubt at that moment.

| Other option | Why not |
|---|---|
| Keep the order only from the waived venue | It would still overfill at the others. |
| Cancel such orders at the waiver | `--nothing-restored` can be added later, and could not bring them back. |

**Cost.** After a plain waiver, earlier orders neither move nor trigger until the venue is back. Their resting children stay.

**Tests.** `RestoredOrdersTest.aStopThatMayHaveTradedAtAWaivedVenueTradesNowhere` and `RetiredVenueTest.oneThatWasWaivedWithNothingRestoredLeavesNoDoubt`.
