# A colleague's late fill report hid other firms' size

**Found by** a model-run tester of the known issues, which admitted it.

**How it showed.** A colleague offered 100 ahead of other firms' 300. The 100 filled, and the report was late. A buy of 300 took 200 there, and paid 8 cents more for the rest.

**Cause.** A resting child was doubted only once its level showed less than the desk had there.

**Fix.** Each level of the desk's counts what it has fallen by, beyond the size ahead of its oldest child and the changes that the desk knows of. That much is in doubt. An order that wants it waits, and the venue is asked about the oldest child. Reported fills come off the count, and word that the oldest child has not filled whole clears it.

Other firms' cancels make such falls all the time. So the count is not a claim, and costs no query until an order wants that size.

**A late acknowledgement too.** A model-run tester of routing showed that the size stayed hidden then. No fall was counted for a child that had gone unacknowledged for a second. Counting it passed the unit test, but 5 of 6 buys on real processes still paid more: a child whose venue has been silent for a second cannot step aside, and so hid all that was behind it. A taker now passes such a child if its level has fallen by its size, on a venue with a rule against self-trades.

**Cost.** A share that wants such size waits a round trip, though the fall was most often a cancel.

**What stays.** A fill leaves no trace if another firm adds as much in the same update. On a venue with no rule against self-trades, no taker may pass an unanswered child.

**Test.** `SharedLevelTest.colleaguesWhoseFillsAreReportedLateHideNothing`, and the two after it.
