# The desk's settings do not fork

This replaces the merge of [Forks and bounds of the desk](desk-forks.md).

## The problem

A restored shard 0 made revisions at once, though other shards still had later ones. The two branches were then merged row by row. That took six files and 1,086 lines, and each test of restores found another way in which it misbooked money
([C3](bugs/c3-repair-loses-a-venues-terms.md), [W13](bugs/w13-repair-and-freed-names.md)). 0.6.0 shipped with two tests marked as expected to fail: in 3 of 100 random histories, a merge lost an adjustment's cost.

## Options

| Option | Verdict |
|---|---|
| Mend the merge again | A freed name's fills are gone, so no merge can be exact. |
| Hold back only adjustments, retirements and freed names, as 0.6.0 did | Every other edit still forks the desk, and so does the kill switch that follows a loss. The whole merge stays. |
| **Shard 0 makes no revision until it has the newest copy, and an operator ends any fork that still appears** | Chosen. |
| Also wait for every router's copy | After a power cut, one dead router would block all edits, and a minority must never need an operator. Shard 0 waits only for the routers in reach. |

Shard 0 now copies its router's desk just as the other shards do (`DeskCopier`), and keeps kills and revocations as stops until it may save them.
The wait costs nothing in trading, which is closed for the same reason. An edit waits for up to a second, and is then refused.

## While the desk is forked

Every check of a key, and every read, compares versions of the desk. With two versions that do not follow from each other, even a cancel hangs.

| Option | Verdict |
|---|---|
| Leave each shard on its branch | Each of those comparisons would need an exception. Not built. |
| Move all shards to the newer copy until the pick | A shard might go there and back, and a name that is freed on the way loses its costs. Not built. |
| **One version for the fork, which holds every copy whole** | Chosen. It depends only on the set of copies, so anybody can work it out, and all orders of meeting agree. Each shard keeps the rows of its own copy, so no position changes before the pick. |

The pick is one more revision of the picked copy. The rows that only a dropped copy had stay in the desk, so an operator whose answer was lost can still read them.

## Where the rule needed more

- **Both copies' revocations can leave no operator.** If one copy replaced the only operator's key, the other has only the revoked one, and nobody could pick. The new key is then carried over. If each copy has revoked all of the other's operators, those of the shown or picked copy keep their keys.
- **A shard that had the dropped copy has booked it.** `DeskRewind` takes its retirements and adjustments back to the fork. A freed name's positions [are kept for that](bugs/pick-after-a-freed-name.md). An undone adjustment comes back as the latest trade, so its cost may not be exact. `admin copies` names those contracts before the pick, and that shard's alert does afterwards.
- **A vouch usually forks.** It turns on the kill switch, which is a revision. If the router that was vouched for returns with more, an operator must pick, where 0.6.0 merged.

We had expected that taking adjustments back in reverse order would be exact. It left a cost different or doubtful in 18 of 100 random seeds, and undos were the cause. An adjustment that is dropped together with its undo is now left alone.

## Result

The code did not shrink as the plan had hoped. The merge's 1,086 lines went, but the pick, the comparison, their API and the rewind came in their place. What has gone is the guessing: no row of one copy is ever combined with another's.

`RandomRestoresTest` forks 100 random histories at every other revision, and picks each copy in turn. A shard that had the picked copy must have exactly its books. The other must have its sizes and cash, and its costs except in the contracts that were named.
