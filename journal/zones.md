# Zones

**The problem.** Replicas began on consecutive routers. Nine routers that were numbered zone by zone therefore lost a shard of five replicas with one zone.

**Where the first placement comes from.** It followed from the file, so that a router with an empty folder could work it out.

| Option | Why not, or why |
|---|---|
| Let the zones in the file change it | An operator who named zones for a running cluster would change where each router thinks that the replicas are. |
| Begin as before, and move replicas once running | A new cluster would be exposed at first, and some moves need a restart. |
| `init` stores a placement, as if the moves had been made | Chosen. A router with an empty folder hears of it as it does after any move, and its epoch keeps the file's placement from ever counting. |

**Steps.** A good goal is not enough. A seeded test of random commands found a step that put two of three replicas in one zone, on the way to a sound goal of five.
Each newcomer now replaces a leaver of its own zone, or else goes first if its zone has room.

**Slow links in the lab.** Real processes are slowed inside the router, on the connections that it dials, so a run needs no root and touches nobody else's traffic.
Loss is modelled as TCP's wait for a retransmission (`LinkQuality`). The simulator uses the same model between machines.

**On real processes.** `zone-loss` ran once each way at 50 orders a second, with six routers on four busy cores. With no zones in the routers' file, 642 submits were turned down.
With them none was, and the audit was clean. The longest gap in acknowledgements was 598 ms.
Later runs, one each on four or five cores that other work shared, show the gap following the load on the machine. Each audit was clean. Nine routers still need a quiet machine.

| Routers | Orders and book updates a second | Median acknowledgement | Longest gap |
|--:|---|--:|--:|
| 3 | 50 and 5,300 | 10 ms | 97 ms |
| 6 | 30 and 400 | 19 ms | 127 ms |
| 6 | 50 and 5,300 | 42 ms | 314 ms |
| 9 | 30 and 400 | 51 ms | 596 ms |
| 9 | 50 and 5,300 | 184 ms | 6,728 ms |

In the last, a router took 20 s to rejoin, so the next zone went before it could vote, and three submits were turned down at first.

**Looking for a hang.** Three later runs were ended by their time limit, and left no report. So each size ran once more at `0ab3321b`, with everything on two cores. All three ended by themselves.

| Routers, shards | Orders a second | The whole run, s | Longest gap | Audit |
|---|--:|--:|--:|---|
| 3, 2 | 20 | 129, with 25 for the class archive | 215 ms | Clean |
| 6, 2 | 10 | 111 | 1,941 ms | Clean |
| 9, 3 | 10 | 153 | 69 s | **3 `late-final`, 6 `not-final`** |

Nine routers had a sixth of a core each, and a start took 19 to 24 s. So the second zone went before the first was back, and no shard had a majority for about a minute.
Every replica then recovered unaided. Shard 0 had its leader only 5 s before the run ended, so we did not see whether those six orders would have ended.
That report's "328 elections" is the rise in the terms, which jump after such a recovery. The logs show five.

**No order was stuck: there was no majority.** We ran nine routers on two cores twice more at `dc6359e3`, and traced those runs. Times are seconds from the first order.

| | Seed 9101, 1,800 traders | Seed 9102, 20 traders and 40 s more traffic |
|---|---|---|
| The second zone is killed | 40 | 27 |
| The first zone's routers open their ports | 57 to 65 | 30 to 31 |
| The last router opens its ports | 135 | 77 |
| Every shard has a leader again | 166 | 88 |
| The traders leave | 120 | After the last order had ended |
| Audit | 150 `not-final` | Clean |

In the first run a build shared the cores, and the traders left 28 s before any shard had a leader. The new leaders found 34 orders open, so the other ends were in the log, and had not reached the starved traders before the majority went.
The two shards that elected again at the shutdown had no open order by then. In the second run, 18 orders were open through the outage.
Their traders heard each end between 90 and 106 s. The desk had reopened at 92 s, and most routers were still cold.

So the scenario lost two zones at once, which no promise covers, and its 30 s for ending ran out while routers were still starting. The scenario and the audit are unchanged.
We did not trace the three `late-final` orders of the earlier run, and none recurred. The audit gives that verdict to any end that comes after those 30 s, whatever was down.
`ZoneLossTest` plays the same overlap in the simulator, whose audit knows when each shard had a majority and allows only seconds after that. It passes.

**The target, timed.** Each size ran `zone-loss` once at `dc6359e3`, on 12 cores that ran nothing else, of a busy machine. That is 667 orders and 200,000 book updates a second. Each audit was clean, and no order was refused.

| Routers, shards | Seed | Cores that the routers used | Median acknowledgement | Longest gap (target: 250 ms) |
|---|--:|--:|--:|--:|
| 3, 1 | 9201 | 4.8 | 8 ms | 68 ms |
| 6, 2 | 9202 | 7.9 | 28 ms | **264 ms** |
| 9, 3 | 9203 | 9.3 | 47 ms | **568 ms** |

Six and nine routers miss it here. With nine, each new leader was in place about 70 ms after its followers had lost the link. But the cores were nearly full, and gaps of up to 191 ms came with no failover, while killed routers started.
The longest gap followed the loss of a zone that led two shards.
Nine routers also missed it at 200 orders and 20,000 updates a second, with 304 ms (seed 9213). They still used 8.7 cores, so little of that is for the traffic. We did not profile it.

Six routers ran again at `bc576656` on 12 cores, with seed 83201 and resting orders that lived 6 s at most. None was refused and the audit was clean. The longest gap was 161 ms in acknowledgements, and 272 in children.
Nine routers, with seed 83203 on later code, again filled those cores. Their gap was 604 ms, and 70 orders were refused. That audit was clean too.

**The question for separate machines.** On one machine the routers share cores and a disk, and their links have no real delay. So it cannot say whether three routers of eight cores hold `big-night`
for half an hour, through a zone's loss and a real power cut, nor whether nine carry 2.5 times what three do. `prepare` writes the files for that. [A later entry](separate-machines.md) has the runs.
