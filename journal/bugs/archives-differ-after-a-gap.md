# Archives differed after an accepted gap, and repeats traded again

**Found by** a model-run tester of the operator's tools, after a restore from backups whose archives were older than their logs. In two runs, 18 and 55 repeats filled again, and the routers' exports differed.

**Cause.** Each replica's gap ended where its own snapshot did. One with an older snapshot stored orders from its log that the others had given up. As leader it found them in its archive, so it did not name them as lost.

**Fix.** Archives tell each other where their logs begin, and an accepted gap ends at the first order that any log has. The others copy the rest from that replica, so less is lost too.
For 10 s after a loss no further one can be accepted, which gives it time to store them.
A replica that is slower than that, or is still loading its log, can keep orders that the others lack. So a leader also names those of its own orders that lie in another replica's gap.

Making such a replica drop them was not built. It would give up data on the word of a peer, whose disk may be from another history.
Two other ways were worked through. Waiting until every replica has stored all that its log holds can wait for ever: the rest of a log is applied only under a leader, whose election needs the others to be past the gap.
An archive takes no order below its end, so the others could get those orders only by giving up their archives and copying the one that has them. A majority's archives would then rest on one disk.
So in 0.4.0 the difference stayed.

**The second fix** takes the last of those ways, and meets its objection by taking turns. A replica with a gap gives up its archive and copies a whole one when all of these hold:

- A peer has checked its orders against its log, has passed the end of the gap, and has no such gap.
- Every other replica has synced all that this one has. So each order that a majority held stays on a majority.
- No replica with a lower number has the gap too. While one copies, it has synced nothing, which holds the next one back.

Logging both ends of the gap, and having every replica answer by the log, was worked through and not built. The holdings count the gap's orders, so the
replica that had them would have to write its archive again without them. That throws true orders away, and a disk from another history could bring a gap that deletes them everywhere.
Refilling needs no new stored field, and ends with more orders rather than fewer.

Reading the design showed that it would have copied for ever. A replica that copied any page from a peer with a gap noted that gap as its own, even when it already had those orders.
Now only a copy that enters the gap does.

In one run of the tester's script after the fix, all three routers exported the same 1,060 orders, and no repeat traded.

**Cost.** A second gap waits 10 s for its vouch. In the slow case, reads and exports differ between routers until the copies are done, and each replica is not ready while it copies. No repeat trades meanwhile.

**Tests.** `UnequalGapsTest` and `FinishedOrdersTest.ordersThatOnlyTheLeaderKeptThroughALossDoNotTradeAgainWithoutIt`. That test expected a repeat to be refused as lost, and it now gets the order itself.
Its first expectation is kept in a second case, where a replica that is down holds the refill back.

**Turns.** An archive at first waited only for lower routers whose gaps ended at least as late as its own. With gaps to orders 15 and 20, two gave themselves up at once.
Each now waits for every lower router that can be refilled (`archivesWhoseGapsDifferTakeTurnsToo`). `RefillUnderKillsTest` kills any of three or five archives during the copies.
