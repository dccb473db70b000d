# One cut link never moved a FIX engine or a stream of books

**Found by** a model-run tester, on real processes with a stock engine.

**How it showed.** The link between a follower and one shard's leader was cut. The follower's engines got no Logout for as long as that lasted. Their leases lapsed on that shard, and a mass cancel never reached it, so its orders filled. Python's `books()` stayed on that router, with that shard's books stale.

**Cause.** A shard counted as out of reach only if no majority of its replicas was in reach. But calls go only to the leader. Also, an engine with a lease was sent away early only by a router that had lost every shard.

**Fix.** A shard is also out of reach if a replica follows a leader that this router has no link to. The Logout and the closing of streams after 10 s then work as for any lost shard.
A session whose lease has not been renewed everywhere for a third of its time asks for a better router, and is logged out if there is one.

**Not chosen.** Passing calls on through a follower would keep the router useful, but adds a second way for every call, with its own doubts about what was saved.

**Cost.** Just after a leader has died, its shard counts as out of reach until the followers notice. Nothing acts on so short a spell, but for a lease that is already a third over.

**Tests.** `BetterRouterTest.oneCutLinkToALeaderLosesItsShardThoughAMajorityIsInReach`, and `BotSessionTest.soDoesOneThatHasLostAShardIfAnotherRouterHasIt`.
