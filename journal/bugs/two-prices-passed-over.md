# Two sales that passed over a better bid

**Open.** At `674533ba`, two of 3,000 campaign seeds fail with `price-passed-over`. The audit is right both times: the leader subtracted a child's size from a level whose feed already showed that the child had gone. Each order filled whole and within its limit.

We replayed each seed with the planner printing what it saw, and the fingerprints stayed the same. `SubtractedTwiceTest` has a marked test of each bug, beside a passing one that differs only in the cause. Neither fix has been tried.

## An expired child still hides its level

**Seed 62002573.** An order sold 283 at 0.663 on cedar, while birch bid 0.67 for 150. After fees, it lost about 42 cents.

**Cause.** The desk's own bid for 3,027 had rested at that level. Birch expired it 50 ms before its order's end, and 36 ms before the sale's child left. `VenueExpiry.canWait` puts such a report aside until the order expires, so that a crowd of expiries is taken in at a pace. It always does so in an order's last 100 ms. Nothing tells `OwnBook` meanwhile, so the planner took 3,027 from the 150 on the feed, and found nothing free or in doubt.

**Proposed fix.** Keep the pace of the log, but tell `ChildEffects` at once when a report is put aside. It should resize the child to 0, as `absent` does, and mark its size as left at the report's time. The child's later end must not mark it again. The child must also stop standing in a taker's way, or a taker that meets it must have the report taken in at once.

## A taker with a late report hides a refill

**Seed 62001043.** An order sold 89 at 0.42, while alder bid 0.43 for at least 13, and its feed showed 65. After fees, it lost between 13 and 55 cents.

**Cause.** Another order's child had taken all 65 at that price 146 ms earlier, and the bid was back 22 ms after that. Alder kept back the child's report. The leader put alder's usual round trip at 474 ms, so the child's claim was to stand for 604 ms. The claim was in doubt, but `Claims.othersAtMost` bounds a doubt by what other firms had before the claim, which was 65. So a level that has emptied and refilled looks like one that the child has yet to reach, and the order did not wait. Alder answered a query about the child 6 ms after the sale's children left.

Our first guess, that the leader took alder for silent, was wrong: alder counted as ready.

**Proposed fix.** Watch the levels that takers are aimed at. If the feed shows one shrink after the child could have arrived, drop the bound with `Claims.forgetOthers`. A refill is then in doubt, and a later order waits for the report. The claim itself must stay, since another firm may have emptied the level. More orders will wait, so compare prices and times on paired seeds.
