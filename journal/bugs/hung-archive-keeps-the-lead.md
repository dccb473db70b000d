# A leader whose archive hung kept the lead

**Found by** a model-run tester of the fixes for hung disks. The leader said that it was ready, while finished orders piled up in its memory and any submit that needed the archive waited.

**Cause.** Only the log's writes were timed.

**Fix.** An archive counts as stalled once a write, or a read that an order waits for, has taken 10 s. The replica is then not ready, and ranks below any that can trade, so the rule that hands over for better contact with the venues moves the lead 3 s later.
A plain handover was passed over: if every archive is slow, it would pass the lead round for ever.

**Cost.** If every archive stalls, no router is ready although the leader still trades.

**Tests.** `FinishedOrdersTest.aLeaderWhoseArchiveHangsWhileItsLogWorksIsNotReady` and `ifEveryArchiveHangsTheLeadStaysWhereItIs`.
