# The desk traded after a pull or a restore that it could not see

**Found by** model-run testers of 0.5.0 and 0.6.0. Release 0.6.0 listed it as four known issues.

**How it showed.** New orders traded after a pull whose router had died, and that router's return on an old disk forgot the pull. Restored retired routers traded as a second cluster. A WebSocket heard of no gap after a restore.

**Cause.** The routers that came back looked for signs of what had happened without them, and no disk of theirs need have one.

**Fix.** After over 30 s without a majority, a shard [waits for `admin reopen`](../long-outages.md).

**Test.** `LongOutageTest`, `PullOutlivesItsRouterTest`, `RestoredRetiredRoutersTest` and `StreamGapTest`. The campaign draws such outages in `LongOutage`.
