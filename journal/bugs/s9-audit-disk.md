# The audit trail's disk kept a router down, or hung unseen

**Found by** a model-run tester of the operator's tools.

**How it showed.** A router whose `audit` was a link to a failed disk exited at its start. If that disk hung, `audit_failing` stayed 0.

**Cause.** The start's sync of the data folder followed the link. Only an error set the metric.

**Fix.** That sync leaves `audit` out. The metric is also 1 once the trail's writer has made no progress for 5 s.

**Cost.** None.

**Test.** `AuditDiskTest` and `AuditFilesTest.aDiskThatHangsCountsAsFailingUntilItAnswers`.
