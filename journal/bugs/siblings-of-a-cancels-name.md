# A cancel's ClOrdID, used again, still led to the old order

**Found by** a model-run tester of the fixes to FIX names, on real processes. Cancel `c` had ended order `old`.

| How it showed | Cause |
|---|---|
| A refused replacement of `a` took the name `c`. The cancel behind it was told that `old` had ended, and `a` went on to fill. | A cancel's name was looked up ahead of what the session knew, and of the refused names. |
| A new order `c` was held up. A replacement or status request for `c` got OrdStatus 4, and the order then entered and filled. | [Only a cancel](held-order-takes-a-cancels-name.md) set a tombstone. |
| With SendingTime in whole seconds, an order `c` sent just after such an answer was rejected as stale. | That answer did not wait for the trader's next tick, as other tombstones' do. |

**Fix.** `OrderFinder` looks at a cancel's name in one place, after the order's own names and the session's. It sets the tombstone for a replacement too, and gives reason 0 if a refused change of another order has the name too.
The answer waits for the tick.

**Cost.** A change that gives only a successful cancel's ClOrdID takes a commit, a read of shard 0, and one of its trader's 2,500 tombstones for 3 minutes. One with an OrderID takes none.
If the tombstone or shard 0 cannot be had, the request goes on without, since [a cancel must not wait for them](cancel-waits-for-a-tombstone.md).

**Still open: the status request.** It set a tombstone too at 69ac5e5a, and that was undone. A second model-run tester asked about 2,600 cancelled orders, all with unique names, which used up the trader's share.
A replay then [held a cancel back for three minutes](long-replay-holds-a-cancel.md). That takes only plain use, where this bug takes a reused name and a held-up order. The answer does bear the old order's OrderID.

That tester also found two ways in which a status request by a successful cancel's name now got reason 0: if the cancel had crossed a refusal and was resent, or had once been refused itself. Both are mended.

**Test.** `CancelsNameTest`, where the status request's case is expected to fail. The first tester's scripts passed on real processes, but for that case.

**Since then** [a cancel's ClOrdID is used once](../fix-epochs.md), which also mends the status request.
