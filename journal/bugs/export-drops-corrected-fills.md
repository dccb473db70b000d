# The desk's export dropped a corrected order's fills

**Found by** model-run testers of the clients and of the operator's tools.

**How it showed.** Once retention had removed an order's first version, the export showed only its bust, and summed to -100 where 0 stood.

**Cause.** For a corrected order it wrote only what the earlier version lacked, and trusted that it had met that version.

**Fix.** It remembers which orders it has met. Comparing with the first version of the export would take no memory, but fails when retention overtakes a slow reader.

**Cost.** About one bit for each order in the span.

**Test.** `FillExportTest.aCorrectedOrderWhoseEarlierVersionIsNoLongerKeptGivesAllItsRows`.
