# A first desk that was cut short halted its router

**Found by** a model-run tester of the operator's tools.

**How it showed.** Once, when that router won the first election.

**Cause.** The file was decoded on the shard's thread, where an exception halts the process.

**Fix.** It counts as missing, so the router leaves the first term to another, and its status says why.

**Cost.** None.

**Test.** `ClusterInitTest.aFirstDeskThatIsCutShortCountsAsNone`.
