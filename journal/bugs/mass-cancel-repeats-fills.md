# A kill switch over partly filled children dropped the venue's session

**Found by** a model-run tester of the core.

**How it showed.** 900 resting children had 100 fills each. A kill switch's cancels brought about 2,100 queries, the venue closed the session twice, and another trader's child was cancelled with it.

**Cause.** Each answer repeated every fill that the ledger already had, which overran the venue's 4 MiB of unsent output.

**Fix.** A query asks only for the fills after those that are booked without a gap. If an answer leaves size unpriced, the next pass starts from the first fill.
A venue with no list of corrections is still asked for them all, since only an answer would show a bust whose report was lost.

**Left open at first.** Queries were bounded by count, not by their answers' size: see `journal/bugs/many-childrens-fills-unread.md`.

**Test.** `OneChildsTroubleTest.anAnswerRepeatsBookedFillsOnlyIfThatCanShowSomething`.
