# A listing was turned to the opposite outcome under a position

**Found by** a model-run tester of venues.

**How it showed.** A trader bought 100 on a listing that lacked `--opposite-on`, and an operator then added it. `close` bought 100 more while the desk showed none, or the venue's result paid what it never paid.

**Cause.** The check of held size compared only symbols.

**Fix.** It compares whole listings, also those that were removed. A turn is refused while anyone holds size on that venue, or has a fill there that could be busted. The refusal gives the steps.

A model-run tester of that fix found two more ways in, which also served for a new symbol. A child whose cancel was unconfirmed filled after the edit, and so did an order that came between the check and the edit.
So an unsettled child now refuses the edit too. A check that passes is logged, and the contract then takes no order until the edit arrives, or for 35 s if it never does.

**Cost.** A wrong listing that has traded must be removed, and can return under the same contract only after `retentionDays`. Turning the positions with the listing would avoid that, but every later bust and every statement would then have to know of the turn.

**Test.** `ContractLifeTest.aListingIsNotTurnedUnderAPositionOrAFillThatMayBeBusted`, `RelistingTest` and `RelistingRaceTest`.
