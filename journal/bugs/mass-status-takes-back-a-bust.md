# A mass status took back a bust

**Found by** a model-run tester of the ledger's limits. It came from [an earlier fix](trade-capture-overruns-its-session.md).

**How it showed.** An engine asked for mass statuses and read nothing for 14 s, while fills were busted. It then heard of 49 busts, and after each a status with the old CumQty.

**Cause.** A status that waited for its reader held the session's record of a finished order. The session forgot that record, and told the bust from a new one.

**Fix.** A record is kept for as long as an answer that reads it is unsent (`ReportedOrders.keep`). Orders that finished after it stay in memory meanwhile.

**Test.** `CorrectionReportsTest.aMassStatusThatWaitsForItsReaderDoesNotTakeBackABust`.
