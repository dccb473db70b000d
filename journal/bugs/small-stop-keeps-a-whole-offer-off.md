# A small stop that rested kept all of an ordinary offer off the market

**Found by** a model-run tester of [the fix that lets a stop go first](stop-dies-beside-an-offer.md), which caused it. It was never released.

**How it showed.** A stop for 10 triggered and rested. An offer of 1,000 was withdrawn, and nothing came back.

**Cause.** A child that did not fit waited whole, which suits a close that is about to leave. A stop does not leave.

**Fix.** The offer rests what triggered stops leave (`YieldingCloses.mostResting`), and only the remainder waits.

**Test.** `StopsTest.anOfferRestsWhatAClosingOneThatRestsLeaves`.

**Left.** The remainder shows no reason for its wait. A second tester found that the whole offer still waits if the stop has taken all that is held at the offer's best venue. `VenueCaps.besideStops` should give such a book 0 when another has room (`StopsTest`, marked).
