# A colleague's late fill report hid other firms' size

**Found by** a model-run tester of the known issues, which admitted it.

**How it showed.** A colleague offered 100 ahead of other firms' 300. The 100 filled, and the report was late. A buy of 300 took 200 there, and paid 8 cents more for the rest.

**Cause.** A resting child was doubted only once its level showed less than the desk had there.

**Fix.** Each level of the desk's counts what it has fallen by, beyond the size ahead of its oldest child and the changes that the desk knows of. That much is in doubt. An order that wants it waits, and the venue is asked about the oldest child. Reported fills come off the count, and word that the oldest child has not filled whole clears it.

Other firms' cancels make such falls all the time. So the count is not a claim, and costs no query until an order wants that size.

**Cost.** A share that wants such size waits a round trip, though the fall was most often a cancel.

**What stays.** A fill leaves no trace if another firm adds as much in the same update. A model-run tester of routing also showed that size stays hidden if the acknowledgement is over a second late too. `OwnBook.levelFell` counts no fall for such a child, and `SharedLevelTest` has a marked test.

**Test.** `SharedLevelTest.colleaguesWhoseFillsAreReportedLateHideNothing`.
