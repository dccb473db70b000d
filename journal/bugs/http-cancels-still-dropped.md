# HTTP cancels were still dropped in two corners

**Found by** a model-run tester of the fixes to held-up requests.

**How it showed.** Of 500 cancels behind a request with no key, the last 140 were lost when the client closed. So was a connection's first cancel, if it came during a pause of 12 s.

**Cause.** Input past 48 KB had no trader to charge, and was cut. Once that was mended, the last 7 were still lost: resuming a socket whose input had ended closed it. And a connection's deadline ran before its socket was read.

**Fix.** Such input is charged to one share for all who have shown no key. An ended input is not resumed, and no deadline counts until a stall has been drained.

**Tests.** In `StalledRouterTest`: `cancelsBehindAKeylessRequestOutliveTheirConnection` and `aCancelThatCameInTimeIsReadThoughItsConnectionsDeadlineHasPassed`.
