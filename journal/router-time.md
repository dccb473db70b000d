# The router's own time, and ten desks

Both targets are **missed**. All figures are single runs on 32 AMD EPYC cores in a virtual machine, with JDK 17 and one
ext4 disk for every process. They are shortened runs with clean audits, and all but the baseline's cut `gtd` orders to 2
to 6 s.

## Time to a venue

The target is a p99 `timeToVenue` on `router-only.yaml` of at most twice a bare synced commit's.

| ms | p50 | p99 |
|---|--:|--:|
| A bare synced commit | 0.71 | 1.44 |
| The baseline, with its heap touched | 1.83 | 5.65 |
| With the warm-up, G1, and children flushed before notices are encoded | 1.60 | 4.23 |
| Of that, the load client's own lateness | 0.18 | 0.80 |

That is 2.9 times. HTTP and FIX were within 0.1 ms of each other at the baseline.

Beyond the commit, an order wakes four more threads: the load's, an API thread, the shard's and the venue's. The tail is
probably queueing: the leader's shard thread is about 75% busy and a follower's 37%, where the probe's have nothing else
to do. [encoding.md](encoding.md) has the profile. The p90 is 2.2 to 2.6 ms, and slow orders come in no regular pattern.

| Tried | Result |
|---|---|
| ZGC, and the parallel collector | p99 4.14 and 4.31: [no change](collector-and-allocation.md) |
| Syncing the archive every 4 s in place of 0.5 s, with two load processes | p99 6.23, against 5.05 in the run before it. The host was contended in both. Not kept. |

### Fewer entries

A profile of the leader's shard thread at the peak put a quarter of its time in socket writes and a third in handling
entries: every acknowledgement and part fill was an entry of its own, with two sends, three syncs and a notice. Such news
now waits up to 3 ms to share an entry with a child or an ending. One run each, 15 s, on a quieter machine than above:

| ms | `timeToVenue` p50 | p99 | p99.9 | Bare commit, p99 | Leader's cores |
|---|--:|--:|--:|--:|--:|
| An entry for every report | 1.25 | 2.63 | 12.5 | 1.27 | 1.22 |
| **News waits for company** | 1.08 | 2.29 | 5.5 | 1.08 | 0.94 |

Not tried: reading feeds on a thread of their own, and encoding notices on the API threads.

## Ten desks

| Layout | Parents/s | Updates/s | `timeToDone` p50, p99 (ms) | The load's lateness, p99 | Refused |
|---|--:|--:|--:|--:|--:|
| Routers on 8 cores each; six venues and six loads on the other 8 | 5,805 | 385,513 | 5,527, 15,718 | 4,783 | 22,454 |
| Nothing pinned, routers sized for 8 cores | 6,443 | 1,920,830 | 119, 19,661 | 112 | 14,739 |
| Nothing pinned, with fewer entries | | | 26, 95 | 7.4 | about 300, in the warm-up |

The first row measures the venues and the load, which cannot run on 8 cores: the routers used 3.2 cores each. In the
second they used 4.5 each, and the p99 of five seconds was still falling when the traffic ended after 30 s, from 2,490 to
301 ms in one load process. The overall p99 is far above those because a refused order counts until the run's end. Both
runs were cold, with only 10 and 15 s timed; the third had 20 s. The run with a router killed was not made. This row needs the venues and the load on other
machines.
