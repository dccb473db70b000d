# At a very low message limit, one cancel left late

**Found by** a model-run reader of changed checks, who ran the test of [bursts of short quotes](short-quotes-outrun-their-cancels.md) at limits of 1 to 9 messages a second.

**How it showed.** On a venue that keeps no expiries, one child of a burst was not yet cancelled when its order expired. Of 28 bursts at each limit, that happened in 16 at one message a second, in 3 at three and in 2 at five.
None was late at the other limits, and no burst had more than one late child. The limit that counts is the shard's part of the venue's.

**Cause.** Only one burst was traced, at five a second. A routine query left 100 ms before the expiry, just as two cancels fell due, and the second cancel left 20 ms after the expiry. Queries left a share of the burst unspent, which at such limits is about one message.
At one message a second, `ReservedCancels` also admitted one child however short its life, though the next message was a second away.

**Fix.** `ReservedCancels.toKeep` works out how many messages must stay unspent now, given the cancels that are due and the messages that will be earned by then. Queries, pages, new children, reductions and loans to other shards all leave that many.
A child rests only if its own cancel fits the same sum, after the child's message is paid for. The sum looks ahead only as long as a spent burst takes to come back, since what is spent now cannot harm a later cancel.

Making queries wait whenever a cancel is near was considered and not tried. It would hold them up at any limit, and for ever under a steady run of expiries.
Here a query waits only while the cancels need its message. A new child must leave the same messages, so children cannot keep adding cancels ahead of it. An expiry that has passed holds nothing back. Where the usual kept share covers all of the venue's reserved cancels, the sum is skipped.

**Result.** None of the 84 bursts has a late cancel, where 21 had.

**Cost.** At one message a second, a cancel can follow its child only after 880 ms. An order with less time left does not rest on that venue.
The sum aims at the cancel's leaving by the expiry, and does not count the trip to the venue.

**Tests.** `EarlyWithdrawalsTest.norAtTheLowestLimits` and `otherChildrenWaitForReservedCancelsAndThenLeave`.
The first demanded a child of every burst, which nothing can give at one a second with 200 or 400 ms to live. For those eight bursts it now demands that no child is sent.
Without the fix, three of the second's six cases have a late cancel.

**Also seen.** Queries took every message for over 15 s while children waited. That was [another bug](routine-queries-starve-children.md).

**What the fix missed.** A model-run tester found that one ordinary cancel was enough to make a reserved one late. In random runs with a trader who cancels other orders, 1 of 17 cancels was late at one message a second, by 272 ms, and 2 of 81 at three.
A cancel now leaves the reserved messages too, unless its own order expires within a second. So at such limits a trader's cancel can wait behind an expiry's.
`norDoesAnotherOrdersCancelTakeAReservedOne` failed in all three cases before that.
