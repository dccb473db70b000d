# One cut link cost a FIX engine a short lease

**Found by** a model-run tester, on real processes with a stock engine.

**How it showed.** The link between the engine's router and one shard's leader was cut. The Logout came after 2.5 to 3.7 s, and the next Logon 1.1 s later. Leases of 3 and 4 s lapsed on that shard.

**Cause.** A link counts as dead after 2 s of silence, whatever the lease. The last renewal can be a second older than the cut, and the engine needs a second to log on again. So no Logout that waits for the link can save a lease of 4 s.

**Fix.** A router hands a session's failed renewal to the other routers, at most four times in a lease. That is what the manual tells a bot over HTTP to do. The copy keeps its date and its session's epoch, so it gives a dead engine no time, and is void after a later Logon. The Logout is unchanged.

**Not chosen.** Logging the engine out at the first failed renewal would move every engine at each election. Dialling the inquiry's links early saves a second, which is too little.

**Cost.** While a shard does not answer, each other router makes up to four more renewals in each session's lease. Nothing is dialled or sent before a renewal has failed.

**What is left.** A router that reaches no other can hand nothing on, so a lease under 6 s may not outlast the move.

**Tests.** `BotSessionTest.renewalsThatFailAreHandedToTheOtherRoutersAFewTimesInALease`, and `LeaseTest.aRouterThatIsCutFromTheLeaderKeepsALeaseThroughTheOthersButOnlyWhileItsBotLives`.
