# Swapped feed addresses went unnoticed

**Found by** a model-run tester of earlier leads.

**How it showed.** A buy sent its children to the wrong venue and filled nothing. Health showed nothing wrong.

**Cause.** A feed does not say whose it is, and nothing watched for size that is never there.

**Fix.** An alert names a venue where orders have missed the same price twice, three times in a row over at least 1.5 s, with no taker filled in between.

**Cost.** Orders still fill nothing there until an operator mends the file.

**Test.** `VenueAlarmsTest.aVenueThatNeverHasWhatItsFeedShowsRaisesOneAlert`.
