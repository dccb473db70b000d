# Two sales that passed over a better bid

**Fixed in `dbd22aa9`.** At `674533ba`, two of 3,000 campaign seeds failed with `price-passed-over`. The audit was right both times: the leader subtracted a child's size from a level whose feed already showed that the child had gone. Each order filled whole and within its limit.

We replayed each seed with the planner printing what it saw, and the fingerprints stayed the same. `SubtractedTwiceTest` has a test of each bug, beside one that differs only in the cause. Both seeds now pass, but a fix can change a seed's whole run, so the tests are the better evidence.

## An expired child still hides its level

**Seed 62002573.** An order sold 283 at 0.663 on cedar, while birch bid 0.67 for 150. After fees, it lost about 42 cents.

**Cause.** The desk's own bid for 3,027 had rested at that level. Birch expired it 50 ms before its order's end, and 36 ms before the sale's child left. `VenueExpiry.canWait` puts such a report aside until the order expires, so that a crowd of expiries is taken in at a pace. It always does so in an order's last 100 ms. Nothing tells `OwnBook` meanwhile, so the planner took 3,027 from the 150 on the feed, and found nothing free or in doubt.

**Fix.** The log keeps its pace, but `ChildEffects.expired` takes the child out of `OwnBook` as soon as the report comes. It then hides no size and stands in no taker's way, and its later end marks nothing again.
We did not measure what this costs when a crowd expires.

## A taker with a late report hides a refill

**Seed 62001043.** An order sold 89 at 0.42, while alder bid 0.43 for at least 13, and its feed showed 65. After fees, it lost between 13 and 55 cents.

**Cause.** Another order's child had taken all 65 at that price 146 ms earlier, and the bid was back 22 ms after that. Alder kept back the child's report. The leader put alder's usual round trip at 474 ms, so the child's claim was to stand for 604 ms. The claim was in doubt, but `Claims.othersAtMost` bounds a doubt by what other firms had before the claim, which was 65. So a level that has emptied and refilled looks like one that the child has yet to reach, and the order did not wait. Alder answered a query about the child 6 ms after the sale's children left.

Our first guess, that the leader took alder for silent, was wrong: alder counted as ready.

**Fix.** A book now tells the claims of all size that joins a level at which a taker is aimed, and `Claims.grew` raises the bound by as much. So the doubt is as large as all the level's falls, where it used to be only the net fall. The claim itself stays, since another firm may have emptied the level.

We had first meant to drop the bound whenever such a level shrinks. That would put a whole claim in doubt when another firm takes one contract, so it was not built.
That left a late report of an expiry, and two kinds of refill, still hiding size. [A later design](../size-in-doubt.md) covers them, and replaces `Claims.grew`.
