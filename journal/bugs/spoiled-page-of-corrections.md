# One spoiled page of corrections lost a correction for good

**Found by** a model-run tester of prices. A new price's report was lost, and its fee was impossible in one page of the list. It was never booked, and `admin reconcile` exited 1.

**Cause.** The entry was dropped, and the cursor passed it.

**Fix.** The page's other entries are booked, the cursor stays, and the page is asked for again every 2 s. It is passed only if it is still spoiled after an operator has lifted the quarantine, which then comes once more, with its alert.
Setting the cursor back at each lift was rejected: an entry that stays impossible would then close the venue for good.

**Cost.** Later pages wait meanwhile. An entry that is passed is not asked for again. A new leader holds the page afresh, which can take one more lift.

**Tests.** `AdapterFaultsTest.aCorrectionThatWasListedImpossiblyIsBookedOnceTheVenueListsItRightly`, and the test after it.
