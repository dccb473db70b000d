# A refused ClOrdID that was used again led to the wrong order

**Found by** a model-run tester of the fix to [reused names](reused-refused-name.md).

**How it showed.** Replacement `b` of order `a` was refused, and `b` was also a new order's ClOrdID. In a later session a cancel ended `a` while `b` bought 5,000, or a replacement raised `a` from 10 to 5,000. There were three ways.

| Way | Cause | Fix |
|---|---|---|
| The request named a refused replacement of `b` | Shard 0 rewrote each name that it saved through the earlier ones, and cannot know which are real orders | That rewriting is deleted. The chain is followed when it is used, and at each step a real order comes first. |
| The new `b` had been rejected | Only its session knew that the name was taken | Shard 0 drops the name. Neither a retried save nor the note that a refusal was read brings it back. |
| The engine read the refusal after 0.7 s | The wait was borrowed from the clock's probe, which gives up at 0.5 s | `ReadProbe` waits as long as the session lasts, and asks again every 5 s. |

**The rule.** This was the fourth round, and [some doubt cannot be removed](reused-refused-name.md). So we stopped relying on the name being right: one that was refused in another session now serves only to ask for less.
A replacement that would raise the size or widen the limit is refused, with the order's id and ClOrdID in its text. So are those chained behind it. 0.3.0 called such a name unknown.

**Not chosen.** Saving only order ids would lose the names that are refused for want of a leader, since their orders cannot be looked up just then. Dropping the name for every order that gets reason 4 would send each flood to shard 0.

**What stays.** A cancel, or a replacement that asks for less, can still reach the old order if the new one is not saved and no router knew that it took the name. Besides that file's cases, that is so after a Reject (3) or a full session's refusal
of the new order, and after reason 4 in a later session. A name that was refused while no leader could trace it follows its OrigClOrdID to a new order that takes that later.
In the session that refused it, a name still serves every replacement until that session sees it reused, since a quoter's chain depends on it. A new `b` that another engine sent, and that is held up, is not seen. Each has a marked test.

**Cost.** A commit on shard 0 after OrdStatus 8 for an order. One API thread's share it, and the answer does not wait. After a failover, a replacement that names a refused one and asks for more must be sent again.

**Tests.** `ReusedNameTest`. `RefusedNameTest.aHeldOrderThatWasGivenARefusedNameDoesNotOutliveItsCancel` had expected the old order to end too, and now expects it to be spared.

**Since then** a refused name [serves only its own session, until the refusal is read](refused-name-outlives-its-refusal.md). The tests have changed with it, and none is marked.
