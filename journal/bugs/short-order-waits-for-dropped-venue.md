# A short order spent its time on a venue that had gone down

**Found by** a model-run tester of the second round of fixes.

**How it showed.** The cheapest venue was cut. Of 200 orders with `workForMs: 2000`, 95 ended with nothing, though another venue had it all.

**Cause.** The fix that waits 2 s for a dropped session. Orders waited until 500 ms before their end, which was too little for the other venue.

**Fix.** An order waits for a dropped session only while it has over 2 s more to wait.

**Tests.** `SickVenueTest.aShortOrderDoesNotSpendItsTimeOnAVenueThatHasDroppedItsSession`.
