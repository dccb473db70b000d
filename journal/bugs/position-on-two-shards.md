# A pick could leave one position on two shards

**How it showed.** Two copies of a forked desk listed one contract on different shards, and the dropped copy's shard had traded it. After the pick, that shard kept its position, and new fills went to the other.
The list of positions had two rows for the contract, and nothing said so. Position limits and `reduceOnly` saw only the second. No adjustment could reach the first, since only a contract's own shard books one.
The same followed if only the dropped copy had the contract, and an operator listed it again on another shard.

**Cause.** A shard keeps the positions of a contract that leaves with a dropped copy, so that it can be listed again. Nothing asked where it was then listed.

**Fix.** Only a contract's own shard may hold positions under its name. At every revision, `Renaming` moves any others to a name such as `RAIN.dropped-1`, and raises an alert. So a pick and a later listing are one case.
It is the code that served [a name that was listed again](pick-after-a-freed-name.md), so later fills and busts follow the position.

Limits cannot count the renamed size until an operator moves it, with two adjustments that the runbook gives. At first nothing stopped the contract meanwhile. Now three rules do:

- A pick turns on the kill switch of each contract that the copies place differently, since the old shard may be away.
- The old shard turns that switch on whenever it holds unpaid size or a working order there (`UncountedPositions`). That covers a late fill or bust after the move, and a switch that was lifted too soon. It looks ten times a second.
- A later listing on another shard gets 409, which names the shard that has the positions.

| Other option | Why not |
|---|---|
| Keep the contract on the dropped copy's shard | Both shards may have traded it. |
| Send the position to the contract's new shard | Not built. Positions never move between shards, and its orders' later busts would have to follow it. |

**Tests.** `AddedShardTest.aPickThatMovesAContractLeavesOnePositionInIt` has lost its mark. `PositionRewindTest.positionsGetAnotherNameOnceTheirContractIsListedOnAnotherShard` has both cases, with a customer, a late bust and the old shard's half of the remedy.
