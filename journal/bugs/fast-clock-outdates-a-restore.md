# A move or a vouch that a fast clock had dated came back after a restore

**Found by** the author of two earlier fixes, as what they left open ([placements](old-placement-after-restore.md), [warnings](old-disk-repeats-a-loss.md)). A disk that had missed a restore
moved the shard away from the routers that had traded since, or turned on the kill switch.

**Cause.** A restore outranks the history that it gives up by being later. A placement's version and a warning's serial each came from one router's clock, so one that was a day fast stayed later for a day.

**Fix.** Both use the time that a majority of the clocks have reached, as terms already did: the cluster's clock for a placement, and the recovery's own survey for a warning.

**Cost.** None. A version that an earlier release dated too late stays ahead until its time has come. A vouch for a router that is alone goes by the only clock that there is.

**Tests.** `UndoneMoveTest`, which needs whole routers for their clock and so replaces a case of `MoveTest`, and `OldDiskTest.norInAPowerCutOneThatAFastClockDated`.
