# The desk's export past retention broke its connection

**Found by** a model-run tester of the operator's tools. The fix for exports past retention brought it in.

**How it showed.** `/v1/admin/fills` gave 200 and the headings, and then closed. `admin reconcile --from` failed with "did not answer", even on a whole span.

**Cause.** The open orders were sent before the span was checked.

**Fix.** The span is checked first.

**Cost.** One more read.

**Test.** `FillExportTest.soIsTheDesksBeforeAnyRowIsSent`.
