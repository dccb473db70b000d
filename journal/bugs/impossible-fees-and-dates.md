# A huge fee overflowed an order's totals, and a fill dated before 1970 was in no export

**Found by** testers of bad input from venues. The missing fill was seen once.

**Cause.** `ReportCheck` looked only at sizes and prices. An export with no `from` began at 1970, and goes by the venue's date.

**Fix.** A fee or rebate of over $1,000 a contract makes the report `Unclear`, like an impossible price, so the child stays at risk. The largest order's fees then stay under 2^54 millionths.
An operator's settlement could overflow in the same way, and gets 400 at the same bound.
A fill that is dated outside 1970 to 9999 stands without its date, so it goes by when the router heard of it. One that is already stored with an early date is in any export that has no `from`.

A second tester found that the venue then went on getting orders, each of which traded and paused, with no alert. An impossible answer to a query about an open child now quarantines it. So does an impossible entry in its list of corrections, which was dropped without a word. A single bad report does not.
That tester also found that a correction kept its impossible date, and was in no export with a `from`. It now loses it as a fill does. One that is already stored keeps it.
`AdapterFaultsTest.aVenueIsQuarantinedIfEvenItsAnswerHasImpossibleFigures` and the test after it show the quarantine.

All of this is checked before the log, so old logs replay as they did.

**Cost.** A real fill with such a fee is not booked until the venue reports a possible one, or an operator settles the child.

**Tests.** `ReportCheckTest`, `BadInputTest.aSettlementWithAFeeThatCouldOverflowATotalIsRefused`, and `FillExportTest.anExportWithNoStartHasAStoredFillThatItsVenueDatedBefore1970`.
