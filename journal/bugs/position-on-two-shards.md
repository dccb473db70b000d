# A pick can leave one position on two shards

**Open.** `AddedShardTest.aPickThatMovesAContractLeavesOnePositionInIt` is marked as expected to fail.

**How it shows.** Two copies of a forked desk list one contract on different shards, and the dropped copy's shard has traded it. After the pick, that shard keeps its position, and new fills go to the other.
The list of positions has two rows for the contract. Orders are checked on their own shard, so position limits and `reduceOnly` see only the second.
The same follows if only the dropped copy had the contract, and an operator lists it again on another shard.

**What does hold.** The pick ends the orders that work on the old shard, and [their repeats are refused](../shards.md#a-restore-that-forgets).

**A possible fix.** `PositionRewind` could move such a position to a name like `RAIN.dropped-1`, with an alert, as it does [for a name that was listed again](pick-after-a-freed-name.md). A later listing would need the same.
