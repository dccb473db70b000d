# An archive that was ahead of its log doubled fills

**Found by** model-run testers of the operator's tools and of a first pass. A backup copied the log, an order filled, and the backup copied the archive. After the restore the order was open in the ledger and finished in the archive.
It finished again, and the export and the position showed 200 for 100. A newcomer that had copied the archive ahead did the same after a vouched loss.

**Cause.** The archive took its own end for a place in the log's history, and added whatever came after it.

**Fix.** An archive is [checked against the log](../one-history.md) whenever the ledger is replaced, and gives up what the log lacks. A copy from a peer stops where the ledger begins. The runbook says how to take a backup of a running router.

On real processes under load, three routers were backed up by those steps and restored. Each exported the same 1,663 fills, all as the venue had them, and the desk stopped for the rest.
With every log copied 4 s before its archive, each went back, and exported 1,582 fills with none doubled. Each is one run.

**Cost.** Going back rewrites the whole archive, and needs its size in free space. After any start, reads of the archive wait until the log has been replayed as far.

**Tests.** `OtherHistoryTest`, and `MixedBackupTest.anOrderThatEndedBetweenTheCopiesOfTheLogAndTheArchiveCountsOnce`.
