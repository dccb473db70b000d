# The console called a saved change refused

**Found by** reading, after [Q1](q1-saved-cancel-called-refused.md), and shown with a stand-in server.

**How it showed.** Chromium sends any request again if a kept connection breaks. If the first copy was saved and the second met an overloaded router, the ticket said "Refused".

**Cause.** The console took any 4xx or 503 for proof that nothing was saved, apart from one guess about leaders. Settling lost children did not use the record of doubts at all.

**Fix.** [Only a verdict on the change is a refusal.](../changes-in-doubt.md#the-browsers-own-repeats)

**Tests.** `HeldChangeTest.aSavedOrderIsNotCalledRefusedForItsSecondCopy`, of which three cases failed before, and its twin for an amendment.
