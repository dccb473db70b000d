# Archives differed after an accepted gap, and repeats traded again

**Found by** a model-run tester of the operator's tools, after a restore from backups whose archives were older than their logs. In two runs, 18 and 55 repeats filled again, and the routers' exports differed.

**Cause.** Each replica's gap ended where its own snapshot did. One with an older snapshot stored orders from its log that the others had given up. As leader it found them in its archive, so it did not name them as lost.

**Fix.** Archives tell each other where their logs begin, and an accepted gap ends at the first order that any log has. The others copy the rest from that replica, so less is lost too.
For 10 s after a loss no further one can be accepted, which gives it time to store them.
A replica that is slower than that, or is still loading its log, can keep orders that the others lack. So a leader also names those of its own orders that lie in another replica's gap.

Making such a replica drop them was not built. It would give up data on the word of a peer, whose disk may be from another history.
Two other ways were worked through. Waiting until every replica has stored all that its log holds can wait for ever: the rest of a log is applied only under a leader, whose election needs the others to be past the gap.
An archive takes no order below its end, so the others could get those orders only by giving up their archives and copying the one that has them. A majority's archives would then rest on one disk.
So the difference stays. Every order that such a replica exports is true, and no repeat of one trades. `UnequalGapsTest.aReplicaThatLoadsItsLogAfterTheLossKeepsTheSameOrdersAsTheOthers` is expected to fail.

In one run of the tester's script after the fix, all three routers exported the same 1,060 orders, and no repeat traded.

**Cost.** A second gap waits 10 s for its vouch. In the slow case, reads and exports still differ between routers, though no repeat trades.

**Tests.** `UnequalGapsTest` and `FinishedOrdersTest.ordersThatOnlyTheLeaderKeptThroughALossDoNotTradeAgainWithoutIt`.
