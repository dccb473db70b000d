# Scale-out and long histories

## The problem
Shards share no log and no thread, so capacity should grow with routers. What they do share is the venues, the fronts'
links to every replica, and the hash that spreads contracts. The runs before the last section are of 0.1.0, without TLS. `docs/scale.md` at `e997dd0` has their tables and plots.

## What was tried
| Trial | Result |
|---|---|
| 2-core routers, to keep the rates low | Useless. With ZGC and no warm-up, three of them never got 667 parents a second going: a median of 10 s, and a shard in term 21 after a minute. The network's tunnel and stolen time took about half of each machine, and the compiler much of the rest. |
| 4-core routers, G1 with a 20 ms pause goal, an earlier build | 108 ms at 1,000 a second and 170 ms at 1,600. Pauses of about 20 ms came more than once a second. |
| 4-core routers with the standard options | Used. |
| Full rate from the first second | On a busy machine at 10,000 a second, cold routers that could not yet shed fell into elections. Runs now raise the rate in steps. |

Every run with the standard options, as parents a second and p99 time to done in ms:

| Routers | Runs |
|--:|---|
| 3 | 1,500: 129. 1,650: 200. 1,800: 116 and 125. 1,950: 117. 2,100: 176. |
| 6 | 3,000: 112. 3,600: 136. 4,200: 149 and 172. 4,800: 162. |
| 15 | 4,000: 85. 6,000: 116. 7,500: 126. 7,900: 148 and 139. 8,250: 160. 9,000: 178. |

7,900 was chosen last, as the first round rate above 80% of linear, and run twice. The 3-router runs were on two sets of
machines. The last two 6-router runs (4,800, and 172 ms at 4,200) shared their time with a flood on other machines.

## What limits it
We expected a shard's thread, and it was only 40% busy. Near the limit, the p99 to done is 55 to 85 ms above the p99 to
acknowledge on any number of routers, although the venues are three times as busy on 15, so they are not the limit. What
grows most is the acknowledgement, in which they have no part: a p99 of 29 ms at 4,000 a
second on 15 routers and 95 ms at 9,000, on machines that are 60 to 80% busy. An order needs a front, a leader and a follower,
and waits for the collector or the scheduler on any of them. We did not separate those two, and changed nothing in the
router for scale-out.

Why 15 routers lose a fifth was not established. Two causes are likely: the busiest contract's shard carries more than its
share, and each front has links to 45 replicas, so fewer messages share a packet.

## The whole day
The first attempt showed a p99 of 6 s, which was the load's own queue for connections ([overload.md](overload.md)). In the
full run the heap after collection stayed between 683 and 781 MiB, but each minute's p99 wandered from 167 to 272 ms and
ended higher than it began. Its one election was not a collector pause alone: the longest was 137 ms. One audit of 42 GB
would have taken about 20 minutes, so the records were split by shard, which keeps each order's lines together; the parts'
orders add up to what the loads sent. Only the check that an execution id is used once was narrowed, to within a shard.

## Exports
The desk's export was the slowest interface by far. Each page asked every shard for 250 orders, merged them by time, kept
250 and read the rest again; and `from` only filtered, so yesterday's fills cost a week's history. Now a page keeps all that
it read, and `from` is found by halving each shard's versions. On 238,000 orders in six shards:

| | Before | After |
|---|--:|--:|
| All 905,168 fills | 12.8 s | 4.1 and 4.7 s |
| From a time after the last fill | 12.0 s | 0.15 and 0.10 s |

On 20 million orders the whole export went from 63,000 to 155,000 fills a second, and the empty one from no answer in 15 s
to 0.6 s.

The search trusted the leaders' clocks, and has since given way to [an index](majority-clock.md#exports) that trusts none.
A trader's own export is not sped up: an old resting order can fill today, so its list, which
is by age, has no safe place to stop.

## Version 0.3.0, with TLS
Each row is **one run**, with a clean audit unless it says otherwise. Times are p50 / p99 to done in ms. The hosts were busy: a 4-core machine lost up to half a core to
other tenants, and some stalled for 300 to 800 ms. So the rows show limits, and rank only designs that differ widely.

### Ten desks on 3 × 8 cores
| Commit | Shards | Venues | Done | Refused |
|---|--:|---|--:|--:|
| `0ff7ed3f`, on other machines | 6 | | 92 / 3,190 | 1,358 |
| [Shared feeds](shared-feeds.md), with trial batching; not audited | 3 | On two machines, JDK TLS | About 50; seconds | Over 8,000 |
| The same | 6 | On two, with the optimising compiler | 65 / 829 | 42 |
| `0913f32d`, where a cold leader fell behind its feeds | 6 | On two, BoringSSL | 105 / 53,926 | 8,298 |
| **`dfd2689d`** | 6 | On three, BoringSSL | **70 / 220** | 0 |
| `desk-peak` at `d40302e6` | 1 | On one | 31 / 85 | 0 |

That is 2.6 times the peak, so **the target of 1.25 is missed.** The last step changed both the code and the venues' machines, and we did not separate the two.

A router's machine had 5.5 to 6 cores busy: 1.8 for shards, 1.0 for the API, and about 2 for the network's tunnel, which carries 30 MB a second of feeds to each router. With three shards
a leader's thread was 65 to 89% busy, at up to 380 µs a parent, so a burst of 5,000 queued. Young collections paused for 11 to 45 ms, more than once a second. A venue's engine was up to 85% busy.

### Growth, on 4 cores each
`order-path.yaml` with both skews at 0.5, a ramp of 40 or 50 s, 30 or 40 timed seconds, and the optimising compiler in the venues.

| Routers | Shards | Parents a second | Commit | Done |
|--:|--:|--:|---|--:|
| 3 | 3 | **4,500** | `dfd2689d` | 27 / 81 |
| 3 | 2 | 5,000 | `0913f32d` | 50 / 15,393, with refusals |
| 6 | 6 | **7,000** | `e7d219cf` | 34 / 136 |
| 6 | 6 | 10,000 | Trial batching | 65 / 20,247, with refusals |
| 15 | 15 | 10,000 | Trial batching | 54 / 252 |
| 15 | 5 | **8,000** | `dfd2689d` | 32 / 88 |
| 15 | 5 | 13,000 | `dfd2689d` | 44 / 365 |

**The targets of 8,000, 15,000 and 34,000 are missed.** The highest rate was not searched for between these rows.

The tunnel takes over half of a busy 4-core machine. Three routers that were each pinned to four cores of an 8-core machine, which left the tunnel the others, took 8,000 a second at 26 / 61, with trial batching.
At 14,000 each 5 s had a p99 of 48 to 125 (not audited).

On 15 routers, five shards had a lower median at 13,000 a second than fifteen had at 10,000. The likely cause is that every front links to every replica, and a link with little
traffic sends each message in a packet of its own. One link for each pair of routers is the next design to try.

Past the limit the tail is seconds, and part of that is handshakes. After a stall, traders' calls open more connections, and each call waits for its own. Up to 1,000 hellos waited on one API thread,
for up to 10 s. Letting handshakes take a third of a long turn, in place of one a turn, did not shorten that, and was not kept.

### Longer waits when commits are slow
Settings alternated every 5 s within a run, so that they met the same machines.

| Routers, and parents a second | The usual waits | Longer ones |
|---|---|---|
| 3 pinned, 8,000; a gap of 5 ms and naps of 1.5 | 18 / 35 | 31 / 60, and 15 to 35% less CPU |
| 6, 10,000; waits that follow commits of over 3 ms | p50 61 to 93 | p50 46 to 70, and a p99 no better |
| 15, 10,000; a gap of 6 ms and naps of 2 | 54 to 64 / 192 to 385 | 50 to 60 / 166 to 253 |
| Ten desks; a gap of 5 ms that cancels keep too | | 5% less CPU, and no better |

Commit `c8fcb75e` made the waits follow commits of over 5 ms. Its one run, on 15 routers at 10,000, gave 67 / 839, so it was taken out again.
