# A cut-off router said that a new trader did not exist

**Found by** a model-run checker, in the outside check's run "Three". With several shards, the kill of a trader who had been added during a partition got 404 at the router that was cut off.

**Cause.** A [stop without shard 0](../stops-without-shard-0.md) is checked against the router's own copy of the desk, and that refusal replaced the 503.

**Fix.** Such a refusal stands only once a leader has confirmed the copy. A stop that passes waits for nothing.

**Test.** `CutOffFrontTest.theKillOfATraderWhoWasAddedMeanwhileIsNotRefusedForGood`.
