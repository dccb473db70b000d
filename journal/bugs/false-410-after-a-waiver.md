# After a waiver, a forgotten order's repeat was told that it had never entered

**Found by** a model-run tester of the fixes to restores.

**How it showed.** An order filled at birch after the backups. All routers were restored while birch was away, and birch was waived. The repeat got 410, and 504 once birch was back.

**Cause.** The doubt about unnamed orders began only with a loss that had shown, and the only witness was the waived venue.

**Fix.** While any venue has yet to list, the start itself counts as that loss.

**Cost.** After a plain power cut too, late submits get 504 and not 410 until a waived venue has listed. With a venue that cannot list, that lasts for half of `retentionDays` after each such start.

**Test.** `VenueAwayAtStartTest.noOrderThatAWaivedVenueMayHoldIsDenied`.
