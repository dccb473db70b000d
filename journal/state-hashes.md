# Comparing replicas' states

## The problem

Raft makes the logs agree, not the states. A replica whose ledger had gone wrong went on voting and could lead. A leader halted when
its ledger refused its own proposal, even if every replica refused it alike.

## Options

| Option | Verdict |
|---|---|
| The leader logs its hash, and followers compare | A wrong leader would condemn the majority. |
| A running hash of all changes | It has to be stored, and says nothing of a snapshot that was loaded wrongly. |
| Hash a snapshot | Costs the whole state, and replicas take snapshots at different places. |
| A sum of one hash for each order, updated for those that changed, and exchanged between all replicas | Chosen. |

The places follow from the log's own times and indexes, so no entry is written for them, and an idle cluster writes nothing. Orders
are immutable, so a worker encodes them. At first the shard's thread paid a map insertion for each change. Now it hands over an image of the
[order table](order-table.md), and the worker compares that with the last one, page by page. Finished orders are bytes already. The hash is of the stored
encoding, so a component that is added later is covered without anybody's remembering it.

## What it does not catch

A bug that all replicas share; a difference for which there is no majority, which is only logged; and a wrong order that a replica archives
[while it catches up](bugs/wrong-order-between-two-hashes.md). A replica that is caught [gives up its archive](bugs/diverged-replica-keeps-its-archive.md).
