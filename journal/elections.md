# Elections

## The problem
No order is acknowledged while a shard has no leader, and each change of leader turns the children in flight into unknown
ones. So a dead leader must be replaced quickly, and a live one never.

## Options
| Option | Result |
|---|---|
| A timeout alone, with random jitter | 236 to 263 ms after SIGKILL, in the library trial with a 200 ms timeout. |
| A 50 ms timeout | 66 ms in that trial, tried briefly. Rejected: one collector pause is that long. |
| Stand when the leader's link closes, with the 200 ms timeout behind it | Chosen. Figures below. |

A closed link tells all followers at the same instant, which is the worst case for split votes, and jitter wide enough
to separate them would give the gain back. So they stand in a fixed order, 20 ms apart. A replica that hears a trial
ballot from a longer log, or from an equal one earlier in the order, gives way. A trial changes no term, so a follower
that alone has lost its link disturbs nothing.

Silence is counted in the observer's own heartbeats and not by the clock. A follower that was itself paused has missed
one beat, however long it slept.

## Measured
Three processes with 1 GB heaps on one machine, 5,000 entries/s, 10 MB snapshots, load average 35 to 40 on 32 cores.
Two runs of ten trials. The time is from the signal until the new leader had committed in its term and could serve.

| Fault | Fastest | Median | Slowest |
|---|--:|--:|--:|
| SIGKILL | 67 ms | 89 ms | 147 ms |
| SIGSTOP | 244 ms | 276 ms | 307 ms |
| Handover | 6 ms | 7 ms | 14 ms |

All 60 changes of leader took exactly one term, and there were no others. SIGKILL was slower than we had guessed. In the
second run we also timed the death itself: the process took 53 to 142 ms to be gone, and the election added about
10 ms. A larger heap will probably take longer to die, up to the point where the timeout fires first.

There was no election in 200 s at 10,000 entries/s, nor in a run of about a minute with all three processes on two shared cores.

## Elections that fed themselves
The full router showed what the bare layer had not. In a cold cluster on an overloaded machine, a leader stalled and was
replaced. Its successor stalled for over a second on the backlog and was replaced too, and so on: nine elections in 13 s, while
the backlog grew. Now, after a term shorter than 5 s, the next leader may be silent for 2 s during its first 10 s. In the
simulator, with each new leader stalled for up to 1.5 s, that ends it after two elections where every stall used to cost another.
The price is a 2 s failover if that leader really is paused. A stall of over 2 s closes the links and still causes an election.

## Slow disks
A vote needs a sync at the candidate and then one at the voter. If these outlast the timeout, fixed timers never
finish an election, so the wait doubles with each failed term. In the simulator, from a kill until a leader serves, over 40 seeds:

| Each sync | 3 replicas, median / worst | 5 replicas |
|--:|---|---|
| 20 ms | 62 / 82 ms | 101 / 120 ms |
| 100 ms | 304 / 327 ms | 604 / 626 ms |
| 450 ms | 2.4 / 3.3 s | 2.9 / 3.8 s |

A follower answers a heartbeat at once, without its position, while its acknowledgement waits for the disk. Otherwise
the leader would take slow disks for a lost majority.

## Handover
MicroRaft's own transfer is retried on its heartbeat timer. Ours drops new proposals, lets the earlier ones commit and
apply under the old leader, and only then asks the successor to stand. The order matters: only the proposer may send a
child, so stepping down first would leave committed children unsent and unknown.
