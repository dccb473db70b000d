# The kill switch ended a restored desk's wait for a venue

**Found by** a model-run tester of the operator's tools. With a venue away after a restore, the desk's kill switch, whether in the backup or turned on later, reopened the shard. Lifting it then let a repeat
trade twice. While it was on, the repeat of a live order got 410.

**Cause.** `Reopening` took "trading has stopped" for "the wait is over". A loss that one venue showed ended the wait for another in the same way.

**Fix.** Only lists and waivers end [the wait](../waiting-for-every-venue.md). Until then an unknown order gets 503, not 404, whether it is read, cancelled or amended.

**Tests.** In `VenueAwayAtStartTest`: `noKillSwitchEndsTheWait`, `aLossThatOneVenueShowsDoesNotEndTheWaitForAnother` and `noOrderIsDeniedWhileTheVenueIsAwaited`.
