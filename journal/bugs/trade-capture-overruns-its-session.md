# A trade capture of one long order closed its session

**Found by** a model-run tester of children and fills.

**How it showed.** Of an order with 76,000 fills, three routers sent 24,000 to 48,000 reports and closed the session, although the engine read as fast as it could.

**Cause.** `PagedAnswer` waited for its reader only between pages of orders, and one page's reports passed the limit of 16 MiB unread.

**Fix.** A page's reports are queued, and sent 200 in a turn while the session has room. Its orders are still all visited as the page arrives, since a later visit could tell the session of an older state.

**Cost.** One page's unsent reports stay in memory while the reader is slow.

**Test.** `FixRecoveryTest.aTradeCaptureOfOneLongOrderWaitsForItsReader`.
