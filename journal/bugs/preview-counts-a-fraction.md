# The preview of a close counted a fraction that could not trade

**How it showed.** With 10.5 held on a venue of whole contracts, the console said that all would close. The order [closes 10](s1-close-of-a-fraction.md).

**Cause.** The console did not know the listing's step.

**Fix.** A book's listings have their `sizeStep`, and the preview rounds each venue's part down to it.

**Test.** `ClosePositionTest.aFractionThatItsVenueCannotTradeWouldNotClose`, in a browser.
