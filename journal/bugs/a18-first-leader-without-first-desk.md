# A new cluster's router halted if it started on an empty folder

**Found by** a model-run tester of the operator's tools. Router 0 was installed like a replacement, won the first election, and halted.

**Cause.** The first leader of shard 0 reads `first-desk`, which only the folders from `init` have.

**Fix.** It passes the lead on, to the next by rank. The first try handed over to the best follower, and two such routers then passed the lead back and forth for ever.

**Test.** `UnfitLeaderTest.aRouterThatLacksTheFirstDeskLeavesTheFirstTermToAnother`.
