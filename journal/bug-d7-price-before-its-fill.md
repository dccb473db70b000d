# A fill first heard of through its correction was booked at the new price

**Found by** model-run testers of the core, the operator's tools and the record.

**How it showed.** A fill's report was lost, and its new price came first. The order's `fills` had the new price, and `admin reconcile` failed an honest venue.

**Cause.** A correction tells of its fill, but has only the new figures, and a booked fill never changes.

**Fix.** `EarlyPrices` holds such a price on the leader, and books only the cumulative size. That makes the gateway ask, and the answer has the fill. The list's cursor does not pass a price that is held, so a successor reads it again.
It is booked as before if an answer accounts for the whole child with the new figures alone, or after a minute.

At first it held prices from every venue. `CorrectionsTest` showed that a takeover then loses one, unless it can be read again. So a venue with no list of corrections is booked as before. A lost correction is worse than a fill that shows its final price.

A lead is closed with it: a new price past the order's limit now quarantines the venue, under the new ledger rules.
The first version of that judged by today's limit, and two of 100 simulator seeds quarantined an honest venue. An amended order is now judged by its child's own price.

**Cost.** Such an order ends one query later.

**Test.** `ReportOrderTest`, and `CorrectionsTest.reportsInAnyOrderAndAnyNumberOfTimesGiveOneResult`.
