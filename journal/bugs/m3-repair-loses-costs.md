# A repair of the desk lost adjustments' costs, and `--book` gave a false reason

**Found by** the marked tests of 0.6.0, and its known issues.

**How it showed.** After two restores, the merge of two copies of the desk put back an undo whose contract's name had been freed, with its size and without its cost. And after an upgrade, `reconcile --book` said that a venue had not listed a child which it had listed to 0.5.0.

**Cause.** Shard 0 made revisions while it lacked others, so the copies had to be merged. Releases before 0.6.0 kept no marks of lost fills, and a missing mark was taken for proof.

**Fix.** [The desk no longer forks](../desk-does-not-fork.md) after a restore, and an operator ends any fork that still appears. `--book` prints the cluster's own reason, which says that a loss from before the upgrade is unknown.

**Test.** `DeskForkTest`, `CutOffCopyTest`, `DeskCopiesTest`, `RandomRestoresTest`, `LostFillsTest` and `BookingLostFillsTest`.
