# Traders were not told of the wait for `admin reopen`

**Found by** a model-run tester, from screenshots of real routers after an outage of 38 s.

**How it showed.** A trader's page said "Live" and previewed orders, each of which was then refused. Only the operations page had a banner.

**Cause.** The banner came from the health report, which only that page reads.

**Fix.** It comes from `GET /v1/status`, which every page reads each second, and takes the place of the previews. That flag does not name a shard, so the previews of the other shards go too.

**Test.** `ClosePositionTest.theWaitForAReopeningIsShownOnEveryPageAndInPlaceOfPreviews`.
