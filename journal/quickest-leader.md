# Moving the lead to where orders are quickest

## The problem
A rolling restart left the lead 70 ms from the venues for good, and a leader that lost 2% of its packets kept it. Successors were ranked only by keeping up, by contact with the venues and by age.

## Options
Only the last was built.

| Option | Why not, or why |
|---|---|
| A priority for each router in the file | It sees no loss and no slow disk. |
| Judge the leader by its own commits and orders | Load would look like a fault, and every successor would look the same. |
| Let followers dial the venues to time them | Venues count sessions and handshakes. |
| Every router measures the same things, whether or not it leads | Chosen: pings between routers, its quickest sync, and how old each feed is on arrival. |

A move needs a saving of 5 ms in five of the last ten seconds. Time in which a thread was held up is taken off each ping.

## What went wrong
The first version passed its simulated test of packet loss, and never moved the lead on real TCP, even at 10%. Both routers pinged on one link, so a lost packet was probably repaired as soon as the other's ping followed it.
Each now pings on a link of its own, where a lost packet waits for TCP's timeout. The same change stopped a router from counting as cold after 20 s.

A flood then moved the lead, and so did a machine that was short of processors. A sync was timed until the shard's thread heard of it, so a busy leader seemed to have a slow disk: 63 ms against 3.
It is now timed on the log's own thread, and a leader that is overloaded leaves its own figures out. So a leader whose machine is overloaded by something else keeps the lead.

## On real processes
One run of three routers at 100 orders a second, on four cores of a busy machine, with real packets delayed and dropped. Each p99 is of the 12 s that began 15 s after the fault. The audit was clean.

| The leader's links | The lead moved after | p99 to done | p99 to an acknowledgement |
|---|--:|--:|--:|
| Sound | | 235 ms | 23 ms |
| Lose 2% | 13.7 s | 268 ms | 47 ms |
| Take 70 ms | 6.5 s | 210 ms | 151 ms |

Traders who were connected to the slow router stayed there. The sound p99 is high, since other runs had about 95 ms, so these ratios need a quiet machine.

`slow-leader` ran once at 50 orders a second, before that change to the timing of syncs. Its three faults brought three elections, and the audit was clean.
It ran again at the peak, at `bc576656` on 12 cores, and was cut off before its audit. The lead moved after about 8, 6 and 5 s, each time with an alert.
The p99 in each 5 s was 80 ms before. From 15 s after each fault it was about 220 with loss and 135 with delay, and it was back at 80 within 5 s of the slow disk. **So two of the three miss the target.** We suspect the traders who stay on the slow router.

## What it does not see
Loss on the way to the venues alone, since only the freshest stamp of each second counts.
