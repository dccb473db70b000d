# The load logged out at a FIX News

**Found by** a model-run tester, in [the outside check](../outside-check-of-0.6.0.md#the-load-logs-out-at-a-news).

**How it showed.** After a power cut of all routers, the audit counted over a thousand of the load's FIX orders as `not-final`.

**Cause.** Routers now send a News of a gap. The load took any message that it did not know for a rejection, and logged out. No router was at fault.

**Fix.** It ignores a News.

**Cost.** None.

**Test.** `FixLineTest.aNewsEndsNoSession` failed without the fix.
