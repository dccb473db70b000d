# An order from 0.2.0 took only 1,000 amendments

**Found by** a model-run tester of the operator's tools.

**How it showed.** Its 1,001st got a 409 that said 1,000 were waiting, although none was.

**Cause.** Which amendments have taken effect is read from the timeline, and such an order keeps none.

**Fix.** From the log's marker for the new rules on, it is given a timeline at its 1,001st amendment. Doing so at once would change the FIX reports of every old order.

**Cost.** A FIX engine that has been away since before that moment hears its missed fills before its missed replacements.

**Test.** `SpentIdsTest.anOrderFromBeforeTimelinesCanBeAmendedAllDayToo`.
