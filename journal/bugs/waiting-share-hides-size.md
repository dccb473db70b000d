# An `ioc` order ended without size that a waiting share then gave up

**Found by** the [stricter audit](../stricter-audit.md), in the simulator.

**How it showed.** An order waited for a busy venue's 100, and a second order for the same size ended at once as `no-liquidity`. The first then filled elsewhere, and the 100 stayed on the book.

**Cause.** A waiting share's claim counted as certain. So did the claim of a taker that waits for colleagues to step aside.

**Fix.** Such a claim is now *held*. An order that has nothing else to take waits behind held size within its limit, as it already did behind a busy venue's queue, until the holder takes it or leaves.

**What failed.** Letting every later order doubt the claim. An order that doubts claims its fallback, which the next order doubts in turn, so all of them stood for 2 s behind one busy venue.

**What stays.** An order that has a dearer offer within its limit takes that at once. The holder leaves only if a price moves, or if it is cancelled or out of time. Otherwise it takes all that it holds.
So the later order pays just what it would have paid had the venue not been busy. To wait would risk its own offer, for a change that nothing foretells.

**Cost.** Such an order ends later: when the holder's child has left, or at worst 100 ms before its time is up.

**Tests.** `BusyVenueTest`'s three tests of a later order. `OwnOrdersTest.aLaterOrderGetsTheSizeThatATakerLeavesWhileItWaitsForAColleague` covers the other holder, but passed before the fix too.
