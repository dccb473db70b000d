# A refused ClOrdID still led to the wrong order

**Found by** model-run testers of [four](refused-name-in-a-later-session.md) [earlier](reused-refused-name.md) [rounds](refused-name-meant-two-orders.md) of guards, which left six marked tests.

**How it showed.** Replacement `b` of order `a` was refused, and the trader gave `b` to a new order that was held up or not saved. On real processes, a cancel of `b` then ended `a`, and a replacement raised `a` from 100 to 500.
Release 0.3.0 did neither. Its manual allowed the reuse, and gave a refused ClOrdID no meaning.

**Cause.** The name went on meaning `a` after the trader knew of the refusal, and so was free to use it again. No router can see a new order that is held up.

| Rule | Verdict |
|---|---|
| A ClOrdID is used once, as FIX 4.4 asks, and a new order that takes a refused one is rejected | The cancel still ends `a`, and only the blame moves. It breaks programs that follow 0.3.0's manual. To enforce it, each order must ask shard 0, or each refusal must be saved on a shard that often has no leader just then. |
| The name serves in any session until shard 0 has noted that the refusal was read | The note is lost if the router stops first. |
| A refused ClOrdID never serves | A cancel right behind its replacement would be refused, with no fault at all. |
| It serves only its own session, until that engine has read the refusal | Chosen. FIX 4.4 has a sender name its last request that it has not seen refused, so this is as long as a right engine needs it. |

We had once turned that rule down, for the sake of an engine that fails over before it reads the refusal. But a checkpoint never passes a request whose answer is unread.
So such an engine replays the request, or resends it after a reset, and the name serves again in the new session.

**Fix.** `OrderNames` drops the name once the TestRequest behind the refusal is answered. Shard 0 still keeps refused names, but only so that a request gets reason 0 and not "unknown order". They never lead to an order.
So these are deleted: the note of who had read a refusal, the dropping of names that a new order took, the chains of names, and the rule against raising an order by a guess. `RefusedNames.Name` now means one thing.

A first version refused the resend of a request that had used the name in time, and had taken effect. An older test caught that. Such a request is now found by its own ClOrdID, and gets its status.

**Cost.** These get reason 0 unless they carry an OrderID, and their order goes on until it is named rightly. 0.3.0 told each of them "unknown order".

- A request from an engine that goes on naming a refusal which it has read.
- One from another SenderCompID, even if the first never read the refusal.
- A cancel that crossed the refusal, got reason 4, and is sent as a new message after the refusal was read. [A replay is carried out](replayed-cancel-loses-its-name.md).

In a later session, a cancel of a rejected order that had taken a refused name also gets reason 0. A refusal now takes one commit on shard 0 where it took two, and a rejected order takes none.

**What no router can prevent.** Before the TestRequest is answered, a request that names `b` is byte for byte the right one that crossed the refusal. It reaches `a` even if a new `b` is on its way from another engine,
or was left out of a replay that repeated the refused `b`. A cancel keeps that new order out, and its report names the order that ended.

**Tests.** The last six of `ReusedNameTest`, `RefusedNameTest`, and `StockEngineTest.aCancelMayNameAReplacementWhoseRefusalWasLostWithTheConnection`.
On real processes, a cancel and a raise behind a paused router, and a cancel after a Reject, each reached `a` before the fix and none after it, in one run each.
A cancel by an unread refusal's name was carried out on another router after a kill, both before and after.
