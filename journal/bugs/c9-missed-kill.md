# A shard that was away missed a kill that had been lifted

**Found by** a model-run tester (storage).

**How it showed.** A trader's switch went on and off while a shard was down. After 70 more changes the shard came back, and the orders still rested.

**Cause.** A shard that is far behind copies the whole desk, and acted only on the net change.

**Fix.** `KillSweeper` also sweeps for each switch that the missed revisions turned on. If history no longer has them all, it sweeps every order.

**Cost.** A shard that misses over 10,000 changes cancels its orders, killed or not.

**Test.** `KillSweepsTest.aShardThatCopiesTheWholeDeskActsOnASwitchThatWentOnAndOffMeanwhile`.
