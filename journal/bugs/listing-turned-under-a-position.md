# A listing was turned to the opposite outcome under a position

**Found by** a model-run tester of venues.

**How it showed.** A trader bought 100 on a listing that lacked `--opposite-on`, and an operator then added it. `close` bought 100 more while the desk showed none, or the venue's result paid what it never paid.

**Cause.** The check of held size compared only symbols.

**Fix.** It compares whole listings, also those that were removed. A turn is refused while anyone holds size on that venue, or has a fill there that could be busted. The refusal gives the steps.

**Cost.** A wrong listing that has traded must be removed, and can return under the same contract only after `retentionDays`. Turning the positions with the listing would avoid that, but every later bust and every statement would then have to know of the turn.

**Test.** `ContractLifeTest.aListingIsNotTurnedUnderAPositionOrAFillThatMayBeBusted`.
