# Forks and bounds of the desk

The merge that this page describes was [replaced in 0.7.0](desk-does-not-fork.md).

## The problem

Revisions were compared by number. After shard 0 was restored to before one change, its next revision took a number that the
other shards already held. A kill switch then got 200 and stopped only shard 0, and a revision that built on the skipped one
halted every leader of shard 1. The desk was also stored and copied as all of its revisions, so it grew for ever, and one
large revision, or many at once, made an entry that stopped the router which proposed it.

## What the hash covers

| Option | Verdict |
|---|---|
| The encoded revision | A record that gains a component encodes differently, so a replica that replays an old log would disagree with one that loads a snapshot. It also encodes 13 MB on a shard's thread. |
| The parent's hash, and the revision's number, random token, time and author | Chosen. Old folders get the same chain with nothing added to them. Contents are covered by the replicas' state hash. |

It was SHA-256 at first. The core may not use `java.security`, and routers trust each other, so a 64-bit mix is enough.

## Who wins

| Option | Verdict |
|---|---|
| Shard 0, as it stands | Lifts kill switches and brings back revoked keys. |
| Replay the lost revisions on shard 0 | Needs every revision whole, which rules out a bound. A lost "off" would also undo the stop that follows a restore. |
| Replay shard 0's new revisions on the lost branch | A shard restored from a stale branch would wipe out everything since. |
| Merge row by row: what shard 0 has not touched since the fork comes from the lost branch | Chosen. Keys and roles are intersected, and switches are united. |

A copy that is ahead of its source cannot tell a fork from a source that is behind. A confirmed read would tell, but is not
needed: the repair is guarded by the version that it was worked out from, so shard 0 refuses it unless the fork is real.

A trap: when two shards hold different lengths of the lost branch, the first repair writes whole rows, keys included. If those
counted as newly issued, the second repair would undo a revocation. Only an operator's `AddKey` counts.

## A fork while shard 0 is down

A shard that was away for the restore can return while shard 0 is down again. It has the lost branch, and its router has the new one. Either may hold a kill or a revocation,
so the shard held every call, and cancels got 503 until shard 0 was back.

| Option | Verdict |
|---|---|
| Let only cancels through, with the key checked against both branches | Needs a second way to check keys, at the front, in FIX sessions and at the leader. Not built. |
| Pass each branch's kills and revocations to the other as stops | Leaves out roles and limits, and the versions still differ, so every wait for a desk needs an exception. Not built. |
| **Whoever has seen the fork for 2 s makes the repair itself** | Chosen. The result supersedes both branches, so it spreads like any revision, and no check of a key changes. |

We had believed that only shard 0 could merge. But the repair is a pure function, and shard 0 already takes in any branch that it lacks, this one too.
The revision's token and time come from the two branches, so all who mend one fork get one version. The branch that began last counts as shard 0's. That rests on the clocks, but revoked keys stay revoked either way.

Two shards can hold different lengths of the lost branch, and each may be mended by itself. At first a mend counted as a branch of its own, so the shorter one undid the longer: a limit that had been lowered rose again, and an operator's role came back.
Now a mend stands for the branch that it took in. It adds nothing to a desk that has that branch, and gives way to a longer one. `DeskRepairTest` tries seven orders of meeting, of which six had failed.

## History

Keeping all of it on disk would need a second archive, with its own copying and eviction. The desk instead keeps 10,000 lines, the
newest 16 whole and the rest abridged, and all lines of the first release. The cost is that older lines survive only in the
routers' logs. A copy that cannot catch up by revisions takes the whole desk, 500 rows at a time.

## Large uploads

On three routers with two shards on one busy machine, 30,000 contracts (11 MB) applied as one staged revision held up reads for
400 ms, with no election. In steps of 500 the worst read took 78 to 120 ms. So rows are ordered to free each symbol before it is
taken, and only a ring of symbols is still applied in one turn.
