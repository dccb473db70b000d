# No election on a full machine

## The problem
Offered 30,000 orders a second on six crowded cores, 0.4.0 held nine elections in 20 s. Over that run, followers gave up a leader 22 times because its shard's thread had been silent,
and four times because its process had. No leader had failed. Each election made the successor log on again, ask about every open child and hear every unanswered call again.

## Options
| Option | Verdict |
|---|---|
| Longer timeouts for everyone | Every real failover would take that long. Not built. |
| Wait 2 s for any shard whose process still sends heartbeats | A thread that is blocked, as by an adapter, would stop trading for 2 s and not 0.25. It does nothing for a collector's long pause. Not built. |
| Learn from the gaps between a leader's messages | The first long turn has no history, and a leader that proposes in the middle of its long turns shows no gaps. Not built. |
| **Each router says how far behind it is** | Chosen. |

The heartbeats' thread sees that a shard's timer is overdue, and reads that thread's processor time. If it grows, the thread is working and not blocked, and the delay counts as `Strain`.
Strain grows three times as fast as the delay, halves every 2 s and stops at 2 s. The other routers add it to the silence that they bear, as followers and as leaders.
A collector's pause cannot be told from a stopped process while it lasts, but the long ones come when the router is already strained.

At first only the shards' timers counted, and in the simulator a starved leader whose timer happened to be punctual showed no strain. The lateness of the heartbeats' own thread now counts too.
A slow leader also handed over to a router that was just as starved. It now passes over routers that are strained.

## The price
A leader that loses power or is cut off while it is overloaded is [replaced later](#bounding-the-price). One that is killed is still replaced at once, since its links close.

## Measured
Offered 40,000 orders a second on eleven crowded cores, one run had no election, and no follower gave up a leader. That run's clients dropped what was a second old, so it is not the same run as above.
In the simulator a calm leader that loses power is still replaced within 50 ms, and a blocked one within 300.
On six crowded cores, one run each of `failover` at 300 orders a second had gaps of 142 ms without an acknowledgement and 170 without a child, where 0.4.0 had 80 and 114.

## A backlog of short tasks
One `standing-book` run that collapsed [had an election](timings-after-the-redesign.md) with no fault. Its logs were not kept, and the same seed had none when it was played again, so its cause is not known.
One way remained for a busy leader to go silent. Raft's beat is a timer, which waits behind every task that is queued, and strain excuses 2 s at most. In the simulator, a thousand tasks of 10 ms each cost the leader its term.
A leader now looks at the clock after each task, and sends heartbeats if its beat is overdue. It judges nobody then, since its followers' answers may be waiting too. One task that computes for over 2 s is still taken for a thread that spins.

## What it costs a failover
`failover` had [longer gaps than 0.4.0](cycle.md#beside-040) on a crowded machine. On real processes, even its kills were noticed by missing heartbeats. The followers keep the strain that the leader last reported, so a leader that is short of CPU and then stops is borne with for up to 2 s.

A reviewer measured this in the simulator, with three replicas and one run for each cell. For 5 s the leader's threads waited a random time after each turn, and then it was paused or killed. The figures are the milliseconds until a new term.

| Longest wait after a turn, ms | 0 | 20 | 30 | 50 | 80 |
|---|--:|--:|--:|--:|--:|
| Paused | 79 | 87 | 79 | 1,525 | 2,020 |
| Paused, with strain turned off | 79 | 87 | 67 | 61 | 114 |
| Killed, either way | 2 | 2 | 2 | 2 | 2 |

A simulated kill closes the links at once, so it is noticed as before. A machine that loses power closes none, and should be like the pause.
Strain adds up three times every lateness past 20 ms, so many short waits earn far more patience than any of them needs. 
This is a likely cause of the longer gaps, but those runs were not traced.

Strain is not the only cause. One pair of `failover` on nine calmer cores, with seed 88205, had gaps of 71 ms without an acknowledgement and 128 without a child at `ab82d007`, against 0.4.0's 53 and 79.
Each election took 4 to 14 ms, against 5. The new leader's logon to one venue, fir, then took 42 to 47 ms, against 20 to 38. The compiler's new options may throw code away at a takeover, but that was not tested.

## Bounding the price
One figure excused two silences. A backlog silences a shard's thread for seconds, but never the heartbeats' thread, which only a collector or a full machine delays.
So strain now excuses missing heartbeats for only 120 ms. It excuses up to 700 if the follower is strained as well, since it would then lead no better.

- A bound of 200 ms for that case failed: on a full machine, pauses of 500 ms caused an election.
- At first the excuse was counted like other silence, only while the observer ran. A starved follower counts slowly, and still took over a second. It now goes by the clock.

In the simulator, a leader whose threads waited up to 50 or 80 ms after each turn, and which then lost power, is replaced within 200 ms. With all three so starved it was given up after 0.7 s, and replaced after 1.2.
Starvation that set in all at once at 80 ms cost an election, as any first long pause does.

**That misses the second that the test first asked for.** `83d603a6` loosened the test, which fixed nothing. The first assertion was put back, with the same faults and seed, and was marked `@ExpectedToFail` until the next section's change.
A shorter excuse cannot meet it. A pause of 500 ms, with a wait of 80 on each side, is a silence of 660 that must be borne, and the election takes 500 more.

## Asking the machine
We had concluded that the election needed fewer turns, since a pause and a power cut sound the same. They do only to someone who just listens.
A kernel accepts a TCP connection while its process is collecting or waiting for a core, and a machine without power does not.

| Option | Verdict |
|---|---|
| Gather pre-votes during the wait | Not built. It saves about a third of the election, so the slowest runs below would still take over a second. |
| Read the heartbeat socket's retransmissions from the kernel | Not built. It needs Linux's own transport, and the first retransmission comes after 200 ms. |
| **Dial the silent router's port** | Chosen. |

Once a router has been silent for half an election timeout, and strain would excuse more than a whole one, `MachineProbe` opens one bare connection to it.
If that has neither opened nor failed after another half, and after four turns of the heartbeats' thread, the excuse ends. Calm routers never dial.

These are simulated seeds 1 to 100, with three routers whose threads wait up to 80 ms after each turn. Times are the median and the longest, in ms.

| | Power cut noticed | Leader replaced | Seeds that took a second or more | Seeds with an election in ten pauses of 500 ms |
|---|--:|--:|--:|--:|
| Before | 723, 820 | 1,059, 1,236 | 80 | 0 |
| **With the probe** | 287, 417 | 625, 780 | 0 | 0 |

A proxy that accepts connections for a lost machine leaves the old wait in place. A lost SYN, or a name look-up and round trip of over 100 ms, makes a long pause cost an election, as it does among calm routers.
No real machine lost power in these checks. `RealNetworkTest` shows only that a real connection opens with no thread to accept it.

## Where a failover's gap goes
Each row is one run of `failover` with seed 91003, on 14 cores of their own, while the machine's other 18 were full. The times are in ms, and the last column has the three takeovers.

| Code | Longest gaps: acknowledgements, children | From the election to the first acknowledgement |
|---|---|---|
| 0.4.0, in a disturbed run whose median order took 81 ms | 84, 153 | 9, 16, 19 |
| With the bound above | 84, 87 | 42, 21, 20 |
| That, with the optimiser keeping rare branches as in 0.4.0 | 70, 81 | 23, 19, 27 |
| Without those, but the successor dials the venues during the election, and puts off its first look over the contracts | 94, 110 | 49, not read, 22 |

About 40 ms go in noticing. In a profile the successor's thread was then busy for 64 ms of the first 70, with no large part, and one sample of 16 was a deoptimisation.
So the compiler's options may cost 20 ms at one takeover of three. We kept them, for [what they gain](compiling.md#the-defaults-again).
**Dialling early showed no gain here,** where a connection takes microseconds. It stays because a real venue's TCP and TLS take round trips, which was not measured.
On two overloaded cores, real routers made 89 probes and held no election, through five pauses of the leader for 450 ms. With TLS that run [collapsed](bugs/storm-over-tls-on-two-cores.md) and had elections, as in 0.4.0, but none of its 115 probes found a machine lost.
