# A refused Logon hid a fill from QuickFIX (C++)

**Found by** a model-run tester of the clients.

**How it showed.** The engine missed a fill, had one Logon refused, and logged on elsewhere. It was never told of the fill.

**Cause.** The number from which it asked for a resend was taken as proof of what it had read. That engine counts a Logout whatever its number.

**Fix.** Only a checkpoint that the engine has confirmed by answering a TestRequest counts. A Logout asks for that first.

**Cost.** After a broken connection, up to 2 s of reports come again, marked PossResend.

**Tests.** `RequestOrderTest.aLogonsNumberIsNoProofThatAReportWasRead`. Two tests in `StockEngineTest` had their set-up changed, for this and for the tombstones, and keep their assertions.
