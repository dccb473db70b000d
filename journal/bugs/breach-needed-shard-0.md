# A breach of the loss limit needed shard 0, and a pick could drop it

**Found by** the limit's author, who noted both. No release had these bugs.

**How it showed.** With shard 0 away, a trader who passed the limit on another shard traded on. After a fork, picking the copy without the breach lifted it.

**Cause.** A breach was saved as an ordinary edit, of the same kind as a day's opening figures.

**Fix.** A breach is now a change of its own, `BreachLossLimit`, which [shards take without shard 0](../stops-without-shard-0.md) as they do a kill, and which a pick carries over.
Several routers find one breach, and their copies can arrive in any order. So it does nothing where a breach is in force, or where an operator has lifted one since its count began.

A day that begins while shard 0 is away cannot have its opening figures saved. Each router now keeps them until it can. Before, it took new ones every second, and so never saw a loss.

**Tests.** `LossLimitTest.aBreachStopsTheOtherShardsWhileShard0IsAway`, `DeskCopiesTest` and `RandomRestoresTest`.
