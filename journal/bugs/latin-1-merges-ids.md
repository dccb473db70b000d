# Two orders were reported under one ClOrdID

**Found by** a model-run tester of the clients.

**How it showed.** Orders that came over HTTP as `甲1` and `乙1` were both reported as `?1` to a session in ISO-8859-1.

**Cause.** Each character that the charset lacks was replaced.

**Fix.** Such a field travels as UTF-8, both ways. The engine shows odd letters, but the bytes differ, and name the order when it sends them back.

**Tests.** `ChangeTest.anIdThatLatin1CannotHoldStillNamesItsOrderInASessionThatUsesIt`.
