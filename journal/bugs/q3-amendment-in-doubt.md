# The console forgot an amendment that could still take effect

**Found by** a model-run tester, who paused both followers for 50 s.

**How it showed.** The amendment took effect when they resumed, although the manual gave it 30 s. After Back, nothing marked it as in doubt. Confirmed with Enter, it also said "A key had no effect".

**Cause.** The doubt lived in the dialog. The manual took the limit on proposing a change for a limit on committing it.

**Fix.** It shows in [the record of changes in doubt](../changes-in-doubt.md) until a leader has answered. The keyboard still stops, since the typist may not have looked, and now says that the outcome is not known.

**Tests.** `HeldChangeTest.anAmendmentWithNoAnswerStaysInDoubtAcrossAReloadUntilItIsSettled` and `anAmendmentThatNeverArrivedIsNotMadeByAskingAboutIt`.
