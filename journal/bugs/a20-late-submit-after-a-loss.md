# After a loss, late submits got 504 and not 410

**Found by** a model-run tester with load, faults and a checker. Orders that were first sent after the desk had reopened never got a final answer.

**Cause.** Such a submit is byte for byte the repeat of a forgotten one, so every `enterBy` up to 10 minutes after the loss was doubted.

**Fix.** [The venues name the forgotten submits](forgotten-order-trades-again.md), so any other gets its 410, and the 10 minutes are gone. Keeping the 504 for an `enterBy` from before the loss was found was tried: the restore plan then had 37 submits from the outage that never got a final answer.

**Cost.** A forgotten order that never had a child now gets 410. It was entered once, but nothing of it traded or ever will. No party has a record of it.
If a forgotten order may be unnamed, the doubt lasts for half of `retentionDays`.

**Test.** `LostHistoryTest.aLateSubmitThatWasDecidedAfterALossIsToldThatItNeverEntered`.
