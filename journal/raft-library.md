# The Raft library, and how much of it we use

## The problem
We need a replicated log with about 1 ms to a synced commit, failover in a few hundred milliseconds and little CPU. It
must also run, unchanged, in a deterministic simulator.

## The libraries
A trial before this code was written ran four libraries as three JVMs on one 32-core machine: loopback, 200-byte
commands, synced on every node, open loop. It had one short run for each cell, and MicroRaft's trial store had no
recovery or deletion, which flattered it.

| | Aeron Cluster 1.51 | SOFAJRaft 1.4.1 | Ratis 3.3.0 | MicroRaft 0.9 |
|---|---|---|---|---|
| p50 / p99 at 3,000/s, ms | 0.56 / 0.88 | 0.71 / 1.1 | 1.5 / 3.3 | 0.66 / 1.1 |
| Cores used | 4.8 | 2.8 | 3.6 | 1.3 |
| Failover after SIGKILL, ms | 492-500 | 282-476 | 418-707 | 236-263 |
| Runs in a simulator | no | no | no | yes |

None of them notices a restored disk. We chose MicroRaft for its CPU use and because it can be simulated.

## How much of it
Reading its source showed that its public hooks cannot meet the goals. It syncs and snapshots on its one thread, keeps
one batch in flight to each follower, bounds batches by count and not by bytes, and counts heartbeats in whole seconds.
The trial had run its clock 20 times fast, which also shrinks its election jitter to 5 ms. We did not build that version
again. We kept the part that is hard to get right, and replaced the part that is about time and I/O.

| MicroRaft decides | We decide |
|---|---|
| Who gets a vote, and who has won | When to give up on a leader, and when to stand (`Elections`) |
| Whether a follower's log matches, and what to cut | What to send, and when (`FollowerReplicator`) |
| What is committed | When a write counts as synced (`DurableLog`, `RaftSender`) |
| When a read is confirmed | How snapshots are stored and moved (`Snapshots`) |

The price is that `MicroRaftNode` and `InlineExecutor` use classes in MicroRaft's `impl` package. The version is pinned, no other class does so, and
an upgrade means reading the handlers again and running a long `StormTest`. What remains of the library is small enough
that writing it ourselves would be a fair alternative.

## Traps, and what we do about each
| Trap | Answer |
|---|---|
| It catches whatever a state machine or transport throws, and goes on. | Both only queue. The calls are made after it returns, so a failure halts the process. `StormTest` fails on any error that it logs. |
| It also catches what its own handlers throw. | That [halts the process](bugs/microraft-swallows-failures.md) too. |
| A follower that lost entries is stuck for the rest of the term. | The leader forgets a follower's position whenever its link opens or closes. |
| It steps back one entry for each round trip. | The follower says where its log ends, or else how far it is committed. |
| It throws if elected with a full log. | Its ring has room for twice our limit on pending entries, plus what was restored. |
| After a restart it knows of no commit past the snapshot. | Each batch records the commit index, so a restart applies that much before it joins. |
| It commits on two of four. | Even numbers of replicas are refused. |
| It votes for itself without the transport, so dropping votes there is not enough. | A recovering replica has no Raft node at all. |
| It ignores the term in a refused pre-vote. If the only electable replica is two terms behind, no one is ever elected. | We adopt the term. Found by reading; `ImpostorTest` fails without it. |
| A snapshot soon after a restored one moves the start of its log back over dropped entries, which then read as null. | `MicroRaftNode` keeps its own low mark. Found by a seed among the first 3,000. |
