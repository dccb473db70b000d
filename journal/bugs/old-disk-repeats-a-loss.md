# An old disk brought back its history's loss warning

**Found by** a model-run tester of the recovery fixes. A history in which an operator had vouched was given up in a restore. One router later got its disk of that history back, beside a working majority. The desk's kill switch turned on, and all 10 resting orders were cancelled.

**Cause.** A recovery took a peer's log, but kept the warnings of every disk. The restored ledger had never seen that one, and took it for new.

**Fix.** Warnings go with the log. Beside a working majority only theirs count. Otherwise those of the voters and of the logs in the newest term count, with any that were raised after all of those.
The later ones are needed: a peer that has just been vouched for has not yet installed the newest log, and the others go on by its word.

"After" goes by serials, which at first [came from single clocks](fast-clock-outdates-a-restore.md).

**Tests.** `OldDiskTest.anOldDiskBringsBackNoLossOfItsHistory`.
