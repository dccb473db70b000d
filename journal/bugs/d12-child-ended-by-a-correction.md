# A child that a correction ended was watched for ever

**Found by** a model-run tester, in the first pass.

**How it showed.** The list of corrections was the first to tell of a child's fill. Its order ended, but health counted the child as open, and its venue was asked about it for ever.

**Cause.** The list's reports went straight to the ledger, past the gateway that watches the child.

**Fix.** They go through the gateway, as every other report does.

**Cost.** None.

**Test.** `ReportOrderTest.aChildThatTheListOfCorrectionsEndsIsNoLongerWatched`.
