# `admin kill` took 31 s to answer with shard 0's routers paused

**Found by** a model-run tester of the desk's controls, as a lead.

**How it showed.** The switch was in force on the other shards after the first router that served, and the operator heard nothing for half a minute.

**Cause.** The command then tries each router once for a full answer, since another may reach every shard. It waited 8 s for each that was frozen.

**Fix.** Once a change is partly in force, a router is tried only if it gives its status within a second.

**Cost.** A router that is that slow is passed over, so the command may report a shard as lacking the change although that router could have brought it there. The routers relay it anyway.

**Test.** `CommandOutcomeTest.aKillThatIsPartlyInForceWaitsOnlyForRoutersThatAnswer`.
