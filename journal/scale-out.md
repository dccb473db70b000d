# Scale-out and long histories

## The problem
Shards share no log and no thread, so capacity should grow with routers. What they do share is the venues, the fronts'
links to every replica, and the hash that spreads contracts. These runs are of 0.1.0, without TLS. `docs/scale.md` at `e997dd0` has their tables and plots.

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
