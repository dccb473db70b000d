# A desk's repair lost a new venue's terms

**Found by** a model-run tester (the operator's tools).

**How it showed.** After a restore, a venue with `none` and a fee of 10% became `ordered` and free, and the alert said nothing.

**Cause.** The restored shard 0 added the venue again from the cluster's file, and the repair took that for an operator's later word. Any later edit of a row likewise dropped all that the lost branch had done to it.

**Fix.** `DeskFork` merges a row value by value. It replays shard 0's history to see which values an operator changed after the fork, and revisions from the file never count.
If history no longer tells what a row was, shard 0's stands and the alert names it. A repair also lists the lost versions that it covers, so a shard that holds only some of them asks for no second repair.

**Cost.** An edit after the restore that sets a value to what it already is leaves no trace, so the lost value comes back.

**Test.** `DeskRepairTest`, and the repairs in `DeskModelTest`.
