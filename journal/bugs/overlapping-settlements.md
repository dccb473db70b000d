# A repeated settlement that overlapped its first copy got 409

**Found by** a model-run tester of the operator's tools.

**How it showed.** The second copy was told that the child was already settled, though it was settled just as that copy asked.

**Cause.** A repeat was recognised only before the venue was asked, which takes seconds.

**Fix.** It is recognised after that too.

**Cost.** None.

**Test.** `LateFillTest.twoCopiesOfASettlementThatOverlapBothSucceed`.
