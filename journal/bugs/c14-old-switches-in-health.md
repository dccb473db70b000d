# A router with no leader gave old kill switches as current

**Found by** a model-run tester (load, faults and a checker).

**How it showed.** `admin health` at a cut-off router listed no switch, 3 s after the desk's had been turned on.

**Cause.** It showed the router's own copy of the desk.

**Fix.** Each shard's report has its own switches and revision, and a leader gives it only once a majority has confirmed it. `kills` is left out if no shard has answered.

**Cost.** A program that reads `kills` must allow for its absence.

**Test.** `RevokedKeyTest.healthShowsNoSwitchesThatNoLeaderHasConfirmed` and `StopWithoutShard0Test`.
