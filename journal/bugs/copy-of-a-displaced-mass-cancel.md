# The copy of a displaced connection's mass cancel was confirmed

**Found by** a model-run tester of streams. It came with [the ordering of mass cancels by Logon](t6-old-mass-cancel-ends-later-orders.md).

**How it showed.** A standby took a SenderCompID over and rested a bid. The first connection's mass cancel spared it, and got 531=0. Its copy, resent after a new Logon, got 531=7, and the bid filled.

**Cause.** Whether a cancel had been taken over was judged by the copy's Logon, though a copy stops nothing more.

**Fix.** A copy is not confirmed while an order that is dated before the first attempt is open, and no sweep is about to stop it.

**Cost.** Each resent copy searches its trader's open orders. With over 4,000 on a shard, it gets 531=0.

**Test.** `MassCancelOrderTest.norIsItsCopy` and `aCopyIsConfirmedThoughAnOrderFollowedTheFirstAtOnce`.
