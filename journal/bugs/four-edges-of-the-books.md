# Four faults at the edges of the books

**Found by** readings of the code. A model-run tester saw the last one once.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A past day was answered without the result that had stood on it. | A contract keeps only 100 replaced results. | A statement that may need a dropped one is refused. | `BooksTest.aDayWhoseResultIsNoLongerKeptIsRefused` |
| `--book` booked fills beside a purchase and a sale that had been repaired by hand, so fees could double. | Sizes that cancel out at one price passed for a transfer. | Their fees must cancel out too. | `BookingLostFillsTest.aPurchaseAndASaleWithFeesAreNoTransfer` |
| At 200,000 adjustments, a wrong one could not be undone. | An undo was held to the bound. | It is always taken. Each adjustment has one at most. | `DeskBoundsTest` |
| `positions` printed 12000000.25 as `1.200000025E7`. | It printed a `double`. | Fractions print in plain digits. | `PrinterTest.aLargeFractionHasNoExponent` |

**Cost.** The first fix also refuses the days on which those results changed, to the traders in that contract.
