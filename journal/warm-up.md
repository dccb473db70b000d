# Warming a router up

## The problem

On a busy machine, a fresh cluster hit by the peak had a p99 `timeToDone` of 3.6 s in its first five seconds and 6.8 s in
the next five. A leader that was still loading classes missed heartbeats and was voted out. Its successor was as cold,
because followers never run the planner, the gateways, FIX or the leader's side of calls.

## Options

| Option | Outcome |
|---|---|
| Drive the planner with made-up objects | Not built. It would miss Jackson, FIX, HTTP and Netty, and compile for the wrong types. |
| Let followers plan in the shadow of the leader | Not built. It costs CPU all day, and does nothing for a cluster's first leader. |
| **A rehearsal:** a throwaway cluster of one router, with simulated venues and traders, inside the process | Chosen. It reuses the lab, so every path that real traffic takes is the one warmed. It restarts once, to cover a takeover. |

The rehearsal runs beside the real router, which votes and syncs from the start and only reports that it is not ready.
It takes about 7 s and 5,000 orders with five cores or more, and trades for 2 s on two cores.

A turn of the loop is bounded too. A socket gives 64 KiB a turn, where Netty's default is 1 MiB, and reads and stream
catch-ups run 16 a turn (`SlicedTasks`). These were not measured apart from the rehearsal.

## Numbers

Single runs. The "after" column also has G1 and a touched heap.

| | Before | After |
|---|--:|--:|
| p99 `timeToDone` in the first 5 s, on a machine with more runnable threads than cores (ms) | 3,621 | 311 |
| The same in the next 5 s | 6,816 | 62 |
| Three kills: longest gap in acknowledgements, in children (ms) | | 240, 149 |
| Three pauses: the same | | 283, 311 |
| `failover.yaml` at the baseline, on a shared machine: the same | 1,506, 2,750 | |

## What failed

- The first version halted a real router: the rehearsal's traders were closed while one was sending, and a failed task
  stops the process. A host made inside a `Sandbox` now reports its failure there, and the router goes on cold.
- At 1,800 orders a second from the first moment, the cold rehearsal overloaded itself, and had not ended after 13 s. It
  now starts at 300.
- After all routers were killed at the peak on a starved machine, the rehearsal ran for 24 s beside the real recovery. It
  now ends as soon as the router leads a shard with open orders. A follower still rehearses in full, even if the
  majority needs it.

## Left

The optimising compiler is still at work for the first half minute of real traffic. A whole cluster that restarts under
load is cold, and slow for many seconds.
