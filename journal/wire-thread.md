# A wire thread for each shard

## The problem
[The hot leader was full](a-full-leader.md) in `big-night`'s rush, and its profile was flat. Twice the load leaves it about 160 µs for an order. There were two ways on: a leaner single thread, or a pipeline. Both were built and run on the same traffic.

**The pipeline was better in every pair, and is in the product. It does not carry the doubled rush in time.**

## What could move
This is one leader with `hot-shard`'s market and 1,900 orders a second, on 12 Xeon cores. It has 11,863 samples. Entries were more frequent than in a real rush, so the kernel's part is high.

| Work | % | Verdict |
|---|--:|---|
| The kernel | 14 | The part for venues and fronts moved. Raft's 5 points stayed, since a commit would gain four hand-offs. |
| FIX, the calls' and the answers' codecs | About 6 | Moved |
| Asking RocksDB whether a key is new | 3 | Moved, for orders from other routers |
| A lone shard's parsing of feeds | About 2 | Moved |
| Messages that confirm the leader for reads | 2.4 | They now ride with entries |
| Adopting results, streams and reads | 5.5 | Stayed. The prototype's thread for the log needed the planner to stop it for each read of its state, which cost up to 5% again. |
| The ledger that is ahead, and deciding | About 35 | Cannot move |

Nothing else was over 1%. Most of what looks like repeated work, such as looking a contract up eight times, is one miss of the cache and seven hits.

## The two designs
**The leaner thread** (`4b2cd5fc`) sends a busy leader's question "do I still lead?" with its next entry. It also stops such a question from making a new entry wait for the turn's end. That was all that we found worth over 2%. It is kept, since the pipeline gains by it too.

**The pipeline** (`0a871cd7` to `d81ae417`) adds one thread for each shard. Only immutable messages cross, in one batch for each turn. The prototype had three risks:

| Risk | How it is closed |
|---|---|
| Raft does not see a stalled thread | Raft stays with the planner. The shard pings the wire thread, and after ten silent checks counts its sessions as lost, so it hands over. A child that had waited there is never written. |
| Relayed reports are not metered | The shard hears them in slices, and new orders give way while it is behind. The sockets stop reading at 2,000 unheard. |
| Holding the log's thread still | There is no such thread. A key's lookup carries the archive's position and era, and the leader repeats it if either is out of date. |

A child still leaves only from `Gateway.committed`. The wire thread checks its deadline again, and reports a late one as rejected. That was [the earlier second thread's](second-thread.md) fault. Adapters with fences, such as Kalshi's, stay on the shard's thread.
A fifth of a campaign's seeds stall a leader's wire thread for up to 2 s. Of 80 seeds, 12 did so and 4 dropped a child, and all passed with no new excuse in the audit.

## Timed
These are on 32 EPYC cores, the single thread first, and all audits were clean. Each row is one run. The host withheld 2 to 6 s from each. Times are ms to done.

| Scenario and seed | Design | p50 / p99 / p99.9 | The first rush's p99 | Refused | Filled, %; surplus, cents | Hot leader busy, % | Routers' µs an order |
|---|---|--:|--:|--:|--:|--:|--:|
| `big-night`, 42 s, 671102 | One thread | 22 / 96 / 259 | 91 to 94 | 0 | 92.1; 2.535 | 96 | 2,168 |
| | **Wire** | 21 / **90** / 224 | 93 to 95 | 0 | 92.3; 2.536 | 84 | 2,217 |
| `big-night-doubled`, 16 s, 671101 | One thread | 32 / refusals | About 1,740 | 8,637 | 81.9; 2.225 | 93 | 1,618 |
| | **Wire** | 32 / refusals | About 1,150 | 5,421 | 81.4; 2.195 | 92 | 1,677 |
| `hot-shard`, on 16 of the cores, 671103 | **Wire** | 28 / 96 / 173 | 104 | 0 | 81.1; 1.986 | 90 | 1,438 |
| | Wire, with more inlining | 30 / 116 / 206 | 126 | 0 | 88.7; 2.062 | 92 | 1,856 |

- A rush's p99 is the load clients' own figure for those five seconds, without the refused orders.
- One pair cannot tell 96 from 90. What it shows is room: the hot leader was 84% busy in place of 96, and the p99 to an acknowledgement fell from 30 ms to 22.
- The longest gap without a child, at the leader's death, was 87 ms on one thread and 97 with the wire.
- Outside its rush, the doubled night had a p99 of about 85 ms in both designs.

Two pairs on 12 Xeon cores, which are much slower, show what the room is worth. Both were audited clean. Other work shared the machine, and the wire thread still relayed a router's own fronts, so they are rough.

| Traffic | p99, one thread | Wire | Routers' CPU |
|---|--:|--:|--:|
| The profile's, above | 352 | 140 | +2% |
| `desk-peak` without its burst, 15 s | 582 | 128 | **+13%** |

So a quiet desk pays some CPU. We kept one design for all, since a setting would be a second way for every socket to work.

A scenario that we had not tuned to had larger orders, a crowd on both sides, a crowd of sellers beside a venue that lost or delayed 60% of its acknowledgements, and a kill in a third crowd.
On those 12 cores the wire thread refused none of its 40,247 orders, with a p99 of 274 ms and a clean audit. The single thread was not run on it.

The final code also had three runs there with clean audits. Two were under TLS with 100 traders, and refused nothing: `failover` (seed 970031), and `chaos` through its first 88 s (970032).
The third was `flood` (970033), since fronts' calls no longer wait in a socket. It took 1,600 orders a second, and a cancel's p99 was 744 ms. There is no run of the single thread beside it.

## A rush that was refused for no need
The doubled rush brings about 6,100 orders a second to one leader. By the refusals, it took about 5,000. The leader would have let 6,000 wait, and fewer than that were refused. So we infer that the fronts refused them, since they take two seconds of slow answers for a flood that the leader cannot see.

A leader now tells its fronts while it bears a rush, and they then wait. After 3 s it also lets as many wait as it will take in time (`c481531b`). In the simulator, a slow leader that fell a second behind refused orders before, and now refuses none (`FloodTest`).
That is waiting in place of refusing, and adds no capacity. **The doubled night has not been run on real processes since.**

## What failed
- **More inlining and four compilers,** in the last row above. The optimisers were still at work in the rush.
- **Smaller slices of new orders.** We expected that orders with several rounds would gain from short turns. In a simulator that charged the leader about 250 µs an order, slices of 8 in place of 32 gave a p99 of 99 and 98 ms, against 97 and 98. With free CPU the same two seeds had 92 and 87.
- **Relaying a router's own fronts too.** It saved the leader a third of its lookups, about 1%, and cost those orders two more hand-offs. An answer could then arrive after its child had reached the venue. It was not timed, and `d81ae417` took it out.

## Targets
| p99 to done, ms | 0.6.0 | Target | One thread | Wire | |
|---|--:|--:|--:|--:|---|
| `big-night` | 2,849, or refusals | 120, none refused | 96 | 90 | Met, in one run |
| With C0 reserved | | 100 | [99](timings-after-one-crumb.md), the median of three | Not run | Met, narrowly |
| `hot-shard` | Over 4,000 | 90 | 95, the median of three at `a0d4edc0` | 96 | Missed |
| Doubled | | 250, none refused | 8,637 refused | 5,421 refused | Missed |
| Plans for an order, simulated | 4.1; doubled 6.7 | 2.1 | [1.9; 1.8](a-full-leader.md#the-price) | Not counted again | Met |

These are single runs, and did not alternate with 0.6.0, whose figures are earlier ones. No decision changed, so the price was not simulated again.

`hot-shard` is within about 15 ms of what free CPU gives, so most of what is left there is routing. The doubled rush needs another fifth off the leader's thread, and only the ledger and the planner are large enough to give it.
