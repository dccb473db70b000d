# A correction of a carried fill was dropped on the venue with the opposite part

**Found by** a model-run tester of the fixes to the books.

**How it showed.** Of 150 on alder and −50 on birch, birch's part was booked by an ordinary adjustment, as the changelog says. A bust there then left −50 on birch, which held nothing.

**Cause.** Only adjustments with `--carried` counted as giving the size a venue.

**Fix.** Once nothing is carried, any adjustment on that venue counts.

**Cost.** None.

**Test.** `BooksTest.aCarriedFillIsAlsoCorrectedOnAVenueThatAnOrdinaryAdjustmentGaveIt`.
