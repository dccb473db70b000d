# A correction of a carried fill was dropped once an adjustment had closed its size

**Found by** a model-run tester of upgrades.

**How it showed.** 100 bought at 0.40 under 0.4.0 were given to alder with `--carried`, then closed there by an ordinary adjustment at 0.60. A new price of 0.39 left the cash at 20 for 21, and a bust left it at 20 for 60.

**Cause.** Since [an earlier fix](correction-of-an-offsetting-carried-fill.md), all of a venue's adjustments were summed once nothing was carried. These two sum to 0, so the size seemed to have no venue.

**Fix.** Adjustments with `--carried` give the size its venue, whatever ordinary ones follow.

**What is left.** By reading, a venue that got its part only by ordinary adjustments still loses it if they sum to 0.

**Test.** `BooksTest.aCarriedFillIsStillCorrectedOnceAnAdjustmentHasClosedItsSize`.
