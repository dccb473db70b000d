# A cancel's ClOrdID, used again, still led to the old order

**Found by** a model-run tester of the fixes to FIX names, on real processes. Cancel `c` had ended order `old`.

| How it showed | Cause |
|---|---|
| A refused replacement of `a` took the name `c`. The cancel behind it was told that `old` had ended, and `a` went on to fill. | A cancel's name was looked up ahead of what the session knew, and of the refused names. |
| A new order `c` was held up. A replacement or status request for `c` got OrdStatus 4, and the order then entered and filled. | [Only a cancel](bug-held-order-takes-a-cancels-name.md) set a tombstone. |
| With SendingTime in whole seconds, an order `c` sent just after such an answer was rejected as stale. | That answer did not wait for the trader's next tick, as other tombstones' do. |

**Fix.** `OrderFinder` looks at a cancel's name in one place, after the order's own names and the session's. It sets the tombstone for any request, and gives reason 0 if a refused change of another order has the name too.
The answer waits for the tick.

**Cost.** A request that gives only a successful cancel's ClOrdID takes a commit, a read of shard 0, and one of its trader's 2,500 tombstones for 3 minutes. One with an OrderID takes none.
If the tombstone or shard 0 cannot be had, the request goes on without, since [a cancel must not wait for them](bug-cancel-waits-for-a-tombstone.md).

**Test.** `CancelsNameTest`. The tester's scripts passed on real processes after the fix.
