# One fee edit undid another

**Found by** a model-run tester (a first pass over all parts).

**How it showed.** A listing's own maker fee hid a taker fee that was announced for its venue, and an announcement undid a later edit. A limit of 0.52 filled at 0.535.

**Cause.** An edit was completed from the schedule of the moment, and stored whole.

**Fix.** An edit stores only what it said (`FeeParts`). `VenueTerms.feeAt` folds a venue's edits by their starts, and `ListingRules.of` lays a listing's parts over the result.
`FeeParts` has the stored form of a schedule, so old data reads as an edit that mentioned every part.

**Cost.** What an earlier release stored stays whole, since nobody knows what was meant. Clear such a listing or announcement, and set it again.

**Test.** `DeskModelTest`, which plays random edits against a table of cells.
