# A stop left unanswered requests out of the audit trail

**Found by** a model-run tester of the operator's tools.

**How it showed.** A kill took effect, and no trail had its request. The stopped router's ended with a clean `stop`.
Later, a run with too little room for its trail left neither lines nor a gap.

**Cause.** A line was made only with its answer. A gap was kept only in memory.

**Fix.** A record opens before its request is acted on, and a stop writes those that are still open, with a 504. A mark in the data folder, `audit.run`, is empty if a run could not write its last lines, and the next run then states a gap. Otherwise it [says where the trail ended](false-gap-after-a-move.md), so a trail that was restored from a backup states a gap too.

**Cost.** An entry in a shared map for each request in flight. That was not timed by itself.

**Test.** `AuditedRequestTest` runs every writing route of `openapi.json` against a stop and against a revocation. `AuditFilesTest.aRunThatCouldWriteNothingLeavesAGapThoughItStoppedCleanly`.
