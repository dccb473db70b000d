# A fill first heard of through its correction was booked at the new price

**Found by** model-run testers of the core, the operator's tools and the record.

**How it showed.** A fill's report was lost, and its new price came first. The order's `fills` had the new price, and `admin reconcile` failed an honest venue.

**Cause.** A correction tells of its fill, but has only the new figures, and a booked fill never changes.

**Fix.** `EarlyPrices` keeps such a price in the ledger, among its order's words, and books only the cumulative size. That makes the gateway ask, and the answer has the fill. The price is then booked as a correction.
The leader adds a fill at the new price if an answer accounts for the whole child with the new figures alone, or still has only those after 20 queries. If an operator settles the child first, the word corrects the operator's fill.

**What failed.** The first fix held the price in the leader's memory, and kept the list's cursor from passing it. A venue with no list could not be read again, so a takeover lost the price, and such venues were left as they were.
It also gave up after a minute, so an outage of that length brought the bug back, and one held price held up a venue's whole list. Storing the price ended all three.

A lead is closed with it: a new price past the order's limit now quarantines the venue, under the new ledger rules.
The first version of that judged by today's limit, and two of 100 simulator seeds quarantined an honest venue. An amended order is now judged by its child's own price.

**Cost.** Such an order ends one query later. If its venue never answers, it pauses like any order with an unanswered child.

**Test.** `ReportOrderTest`, and `CorrectionsTest.reportsInAnyOrderAndAnyNumberOfTimesGiveOneResult`.

**Reconciled.** Six random fault runs of the testers' checker, with corrections and lost reports, ended with `admin reconcile`. Three had no `none` venue, and exited 0 (`storm` 9411, `venues` 9412, `crashes` 9413).
Three had one, and exited 1 (9401 to 9403). Every difference there was on a child of that venue that the check's operator had settled by hand.

**Why those differ.** In two more runs (`storm` 9501, `venues` 9502), all nine differences were fills that the check's operator had invented, for children that the `none` venue had lost. `reconcile` is right to show them.
The router could bust such a fill on "not found". But real venues are `none` because their reads can lag without bound, so a true fill from the venue's staff gets the same answer. That would wipe an honest operator's fill to mend a false one, and was not built.
With the check changed to invent no fill on that venue, `storm` 9503 (at 0.4 of its length) exited 0 with 75 children settled by hand, and so did `desk-day` 1. Ten such runs were not made.
