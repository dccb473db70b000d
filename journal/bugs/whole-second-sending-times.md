# A held replacement with a SendingTime in whole seconds undid a later amendment

**Found by** a model-run tester of the fixes to held-up requests.

**How it showed.** A replacement took 0.8 s on its way, and was applied over an amendment made meanwhile. With no fault, about a tenth of those sent just after an amendment over HTTP were refused.

**Cause.** Such a date is 2 s wide, and a replacement counted as prompt if it might have been.

**Fix.** It counts as prompt only if it surely is. The second half has no fix: with whole seconds, a prompt replacement and one that was held for 0.8 s are the same bytes at the same moment, and one of
the two must be treated wrongly. We refuse, since the trader is told. The tester's case for that half still fails, and will.

**Cost.** From such an engine, a replacement within 2 s of an amendment from elsewhere is refused unless its OrigClOrdID names that amendment.

**Tests.** `RequestOrderTest.aHeldReplacementThatCountsWholeSecondsUndoesNoLaterOne`.
