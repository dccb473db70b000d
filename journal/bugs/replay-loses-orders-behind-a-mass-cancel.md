# A replay lost the orders right behind a mass cancel

**Found by** a model-run tester of orders.

**How it showed.** Stock QuickFIX/J engines sent 600 orders, each right behind a mass cancel, while routers were paused and killed. Eight were rejected and one was cancelled. Seven came from an engine that stamps whole seconds.

**Cause.** After a reconnection, one engine's requests were ordered by its clock. A tie kept a replayed order out, and a replayed cancel ended whatever was dated up to 150 ms after it.

**Fix.** Orders and mass cancels keep their MsgSeqNums (`MessageNumber`), and a session's checkpoint names the run of numbers that they belong to. [The design](../dating-fix-requests.md#numbers-before-clocks) says where clocks still count.

**Cost.** About 20 stored bytes for each FIX order.

**Test.** `MassCancelOrderTest.aReplayGoesByItsNumbersThoughAllItsTimesAreEqual`.
