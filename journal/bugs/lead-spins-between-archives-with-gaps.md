# The lead spun between routers that lacked the finished orders, and no cancel left

**Found by** a reader of [the change that lets a replacement vote early](m12-replacement-votes-late.md), in the simulator. It was never released.
Two routers were replaced in turn and were still copying. The third, with the only whole archive, then lost its link to the venue.
The shard had 168 terms in 3 s, and a cancel had not reached the venue after 30 s.

**Cause.** A leader with a gap handed over to any follower, even one that had a gap too or could not trade, and the lead came straight back.
That rule was older, but it used to wait 250 ms first. Now it acted at once.

**Fix.** Such a leader hands over only to a fitter router. A gap already counts against fitness, so that is any router with a whole archive that can trade.
Otherwise it keeps the lead, takes cancels, and answers submits with 503.

**Cost.** If no router reaches a venue, a leader with a gap may keep the lead, and refuses submits until a venue is back or its copy is done.

**Test.** `LastWholeArchiveTest.whileItCannotReachTheVenueAnotherRouterKeepsTheLeadAndTakesCancels`, which failed as above. The term now stays the same, and the cancel arrives.
The class also tries to lose orders or get a wrong answer: by the death or retirement of the last whole archive, and by a restart or a power cut during the copy. None did.
