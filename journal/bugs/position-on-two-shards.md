# A pick could leave one position on two shards

**How it showed.** Two copies of a forked desk listed one contract on different shards, and the dropped copy's shard had traded it. After the pick, that shard kept its position, and new fills went to the other.
The list of positions had two rows for the contract, and nothing said so. Position limits and `reduceOnly` saw only the second. No adjustment could reach the first, since only a contract's own shard books one.
The same followed if only the dropped copy had the contract, and an operator listed it again on another shard.

**Cause.** A shard keeps the positions of a contract that leaves with a dropped copy, so that it can be listed again. Nothing asked where it was then listed.

**Fix.** Only a contract's own shard may hold positions under its name. At every revision, `Renaming` moves any others to a name such as `RAIN.dropped-1`, and raises an alert. So a pick and a later listing are one case.
It is the code that served [a name that was listed again](pick-after-a-freed-name.md), so later fills and busts follow the position.

Limits cannot count the renamed size until an operator moves it, with two adjustments that the runbook gives. At first nothing stopped the contract meanwhile. Now four rules do:

- A pick turns on the kill switch of each contract that the copies place differently, since the old shard may be away.
- Once a desk has forked, a front asks every shard before it lifts a contract's switch. The old shard refuses while it holds unpaid size, an open order or a child that may be live. So no fill can come after the lift, and an old shard that is away keeps the switch on.
- The old shard turns that switch on again whenever it holds unpaid size there (`UncountedPositions`), which a later bust can bring about. It looks ten times a second. Until then orders are checked as if the bust were still on its way, which no limit can prevent.
- A later listing on another shard gets 409, which names the shard that has the positions.

At first the lift was not checked, and the old shard only turned the switch on again. Orders passed the limits for about 100 ms, or for as long as that shard was away.

| Other option | Why not |
|---|---|
| Ask only about contracts that a pick has moved | Only the old shard knows all of those. Forks are rare, and a lift with a shard away was already answered with an error. |
| Delete `UncountedPositions`, now that the lift is checked | A bust that follows the lift would then leave size that no limit counts, for good and with no alert. `aLaterBustOnTheOldShardTurnsAMovedContractsSwitchOnAgain` shows that case. |
| Keep a moved contract closed for good, and list it under a new name | If both shards traded it, one's positions must still be moved by adjustments, and a later bust there is as uncounted. |
| Keep the contract on the dropped copy's shard | Both shards may have traded it. |
| Send the position to the contract's new shard | Not built. Positions never move between shards, and its orders' later busts would have to follow it. |

**Tests.** `AddedShardTest.aPickThatMovesAContractLeavesOnePositionInIt` tries an early lift, and `aMovedContractStaysStoppedWhileItsOldShardIsAway` tries one with no old shard. Both failed without the check. `PositionRewindTest.positionsGetAnotherNameOnceTheirContractIsListedOnAnotherShard` has both cases, with a customer, a late bust and the old shard's half of the remedy.
