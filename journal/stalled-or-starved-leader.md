# A leader that is stalled, or starved by its machine

## The problem
Two kinds of sick leader were known, and neither was replaced in time.

- One whose [wire thread](wire-thread.md) had stalled held cancels for longer than one whose shard's thread had, since Raft sees only the latter.
- One whose machine lost half its CPU [kept its shard, and refused 52,363 orders](separate-machines.md#the-big-night-through-a-power-cut). [The rule for slow leaders](quickest-leader.md) left out an overloaded leader's figures, since load would follow the lead.

We wanted one new rule for both, and did not find one. A stall must be judged in a quarter of a second, and a want of CPU takes seconds to tell from a rush. So each joined the rule that already works at its speed.

## A blocked wire thread
The shard now gives that thread the allowance that its followers would give the shard's own: 200 ms, and more while it is cold, overloaded or one of several short-lived leaders.
A thread whose CPU time still grows keeps its second. So do the sessions, since there may be no replica to take over. If the leader does hand over, nothing that waited for the thread is written.

These are simulated ms from the stall until a cancel has reached the venue, with seeds 7021 to 7024.

| The blocked thread | Before | After |
|---|--:|--:|
| The shard's | 220 to 260 | 220 to 250 |
| The wire thread of a lone shard, which also reads the feeds | 450 to 490 | 210 to 250 |
| A wire thread, with two shards | 1,210 to 1,280 | 210 to 240 |

No wire thread was stalled on real processes.

**Two blocked wires passed the lead back and forth,** as a second reader found. A replica tells the others of its contact through that very thread, so they kept its last, good report. Each of the two then took the other for the fitter, which made about 35 elections in 5 s with one shard, and about 20 with two.
A replica that has been silent for 250 ms now counts as no fitter than the one that judges it. `StalledWireTest` holds that the third replica leads after two elections at most, and that the lead rests if all three are blocked.

If every new leader's wire thread blocks for 600 ms or more, the lead still goes round, about three times a second. Each successor is then really the fitter when it is chosen. With 300 ms it moved once. An adapter that blocks at its logon could cause this, but it [must not block](../docs/real-venues.md).

## Half of the CPU
The difficulty is to tell a poor machine from a heavy load. Only the last option was built.

| Option | Verdict |
|---|---|
| Hand over whenever orders queue or are refused | Every rush would cost an election, and the successor would have the same rush. |
| Compare how long the shards' threads wait for a core | A leader's busy thread should wait longer than a follower's light one on any full machine, so this would follow the lead. |
| Time a fixed piece of work | The scheduler favours a thread that has just woken, so a short probe should see little. |
| **Ask the kernel what others took** | Chosen. It is the time that the host withheld, and that other processes used on a full machine. Routers on the same cores see the same machine. |

It is one more term in the same saving. The orders' wait for the leader counts if its machine lost two fifths in that second, and another's lost at most a quarter in each of the last ten.
Those ten seconds keep trouble that strikes all machines at once from moving anything.

On real processes, each router had three Xeon cores of its own, at 1,200 orders a second with seed 700605. A spinning process then shared each of the leader's cores for 18 s of the timed 25. Each column is one run, and both audits were clean.

| | Before | After |
|---|--:|--:|
| Another router led after | Never | **3.4 s** |
| Refused | 6,253 | 66 |
| p50 to done, ms | 468 | 38 |
| Size filled, % | 73.1 | 92.3 |

A first pair of runs was void. The lab saw only three cores, so it gave the routers its frugal options, and both versions had elections for lost heartbeats before the fault.

The rule does not see a container's CPU quota, a slower model of processor, or one core that is withheld among many. Time that a host withholds was tested only in the simulator.

## The wire thread under real faults
These ran before both changes, once each, on twelve Xeon cores that also held the venues and the load. Other work filled the rest of the machine. **All three audits were clean.**

| Scenario and seed | Elections | Refused | Longest gap without a child | p50 / p99 to done, ms |
|---|--:|--:|--:|--:|
| `handover`, 700601 | 3, one for each stop | 0 | 135 ms | 64 / 578 |
| `outage` over TLS, 700602 | 1 | 4,872 | 7.4 s | 2,158 / refusals |
| `chaos` over TLS, 700603 | 6, one for each lost leader | 9,021 | 12.7 s | 88 / refusals |

Earlier runs on overloaded cores had broken `late-final` and `not-final`. That did not recur, so it is still not traced.
**Twelve such cores are too few for a restart of all over TLS.** Neither run was normal again before its traffic ended, 25 and 20 s after the kill. In `outage` the new leader's thread waited for a core for 45% of its first 7 s, and the load itself ran up to 2.6 s late.
