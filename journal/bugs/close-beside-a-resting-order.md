# A close beside a resting order passed the position limits

**Found by** a model-run tester of the operator's tools.

**How it showed.** Under limits of 100, a trader who was long 100 rested a sale of 200 on one venue, and closed the 100 on another. Both filled, which left −200. Each further round added 100.

**Cause.** A close was exempt if the open closes alone could not pass 0. But the ordinary sale had been admitted on the strength of the same position.

**Fix.** From the rules of 0.6 on, there is no exemption. A close that stands alone needs none, since it reaches no further than 0.

**Cost.** A close is refused while it and the open orders on its side could pass a limit. For the desk's limit those may be a colleague's.

**Test.** `ClosingTest.aCloseBesideARestingSaleCannotTakeAPositionPastItsLimit`.
