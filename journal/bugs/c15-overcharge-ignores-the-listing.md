# The overcharge alert ignored a listing's own fee

**Found by** a model-run tester (a first pass over all parts).

**How it showed.** It fired when a venue charged the listing's fee to the cent, and missed a charge on a free listing. A settlement by hand likewise refused a listing's rebate.

**Cause.** `FeeCheck` read the venue's schedule.

**Fix.** It uses `ListingTerms.feeAt`, as routing does, from the log's marker for the new rules on.

**Cost.** None.

**Test.** `CorrectionsTest.aFeeIsComparedWithItsListingsOwn` and `SettleByHandTest.aSettlementMayHaveItsListingsOwnRebate`.
