# After a change of leader, a held-up renewal undid a later length

**Found by** a model-run tester who checked records against the promises.

**How it showed.** A renewal for an hour waited in a paused router while its bot set 3 s elsewhere. The lead moved, and the old renewal was then taken. The bot died, and its bid filled 15 s later.

**Cause.** Renewals are not logged, and a new leader assumed that there had been none.

**Fix.** It assumes that there may have been one at any time until it took over, so an older change of length gets `held-up`. Storing each change's date would have missed the renewals that change nothing, which overtake too.

**Cost.** A change of length that is in flight during a failover must be sent again.

**Test.** `LeaseTest.aHeldRenewalUndoesNoLaterLengthUnderANewLeader`.
