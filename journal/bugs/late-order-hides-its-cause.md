# `buy` did not say that the desk waited for `admin reopen`

**Found by** a model-run tester, on real processes after an outage of 40 s.

**How it showed.** `buy` and `close` waited for 10 s, and then said only that `enterBy` had passed. Any other 503 that lasted so long was hidden in the same way.

**Cause.** The command line repeats after a 503, and printed only the last answer, which was the 410.

**Fix.** A 410 is printed together with the reason for the repeats.

**Test.** `CommandOutcomeTest.anOrderThatWasRefusedUntilItsTimeRanOutSaysWhy`.
