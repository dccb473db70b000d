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

## Late replies
The rule did not see loss on the way to the venues alone, since only the freshest stamp of each second counts. A leader that lost 5% of those packets kept the lead, at nine times the p99.

| Option | Verdict |
|---|---|
| Count the kernel's retransmissions | Not built. It is one more symptom, needs Linux's own transport, and misses a thin or congested link. |
| Compare the feeds' mean age | Not built. A busy feed repairs a loss within a batch, where a lone order waits 200 ms. |
| Replace the whole survey by the leader's times to done | Not built. They grow with load and with the market, and nothing would say which successor is better, or that a first leader is far away. |
| **Add what the leader's messages really waited to the same sum** | Chosen. It is still one rule, with one threshold, and it does not ask why replies are late. |

A wait counts when a session gave no reply at all for longer than its usual round trip. One late acknowledgement, which later replies overtake, does not. Silences are counted in the thread's own 50 ms checks, so its load and pauses add nothing.
They count once they end, so a venue that hangs costs one second's figure.

Only a leader has this figure. So the cure is a trial: the lead moves, and the old leader keeps its figure for five minutes, and twice as long each later time. If the venues are slow for everyone, the lead goes round once and rests.
At first it could still move back, when a leader had a few seconds that were worse by chance than the other's figure. Late replies now never move it to a router that had them too.

**The first version took the median of the venues, and saw nothing.** On real TCP the stalls are long and rare: in most seconds one or two venues of six had one, of 15 to 400 ms for the mean message, and the rest none. With no fault, 20 seconds had one small stall in all.
The figure is now the worst venue's, without the one that has been late most often. So one sick venue moves nothing, and two at once cost a trial.

The second version still kept the lead for the 20 s of a run on a noisy machine, with five bad seconds in ten at best. A second that would have saved 40 ms now counts twice. That also replaces a leader that is 70 ms away within 5 s, where it took over 6. In the next real run the lead moved after 5.4 s, with a clean audit.

Counting a second twice exposed an older flaw. An idle log's figure was 0, which passed for the quickest disk. With every disk at 300 ms and few entries, the leader synced in a second in which a follower did not, and three such seconds moved the lead to an equally slow router.
`ContractLifeTest` failed on that. The router that would take over is now judged by its disk's last figure. The leader is still judged by the present second, so one slow sync on an idle desk moves nothing.

## Trouble that strikes all at once

A router compares its own figures with others' that are up to a second older. When every link slowed at once, it seemed for one second to be 40 ms slower than the rest, and that second counted twice. After 3 s of lesser trouble, that moved the lead for nothing.
`QuickestLeaderTest.theLeadStaysIfAllAreAsFarOrTheTroubleIsBrief` showed it once a change to the start had shifted its timing. Now only the second such second in a row counts twice, so a very slow leader is still found in three.
