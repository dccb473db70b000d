# Cancels that waited for a venue's list slowed every order

**Found by** a model-run tester of the core.

**How it showed.** After a reboot with one venue away, its kill switch was turned on over 60,000 resting orders. Orders for a healthy venue then took up to 150 ms to acknowledge, where they had taken 8.

**Cause.** Such a cancel may not be logged until the venue has listed its children. Each one set a timer of its own, every 20 ms.

**Fix.** They wait in one list for each venue, with one timer. A cancel is tried again when its order changes, or in slices once the venue has listed.

**Test.** `CancelLogTest.cancelsThatWaitForAListCostNoTimerEach`.
