# On separate machines

## The questions

On one machine the routers share cores and a disk, and their links have no delay. So it cannot answer these.

1. **What does a zone's loss cost on the big night?** Three routers of eight cores stand in three zones that are 2 ms apart, there and back. The zone of the busiest shard's leader loses power in the second rush. The target is a p99 under 100 ms, a clean audit and no refusal.
2. **Does the cluster grow with its routers?** We want the highest rate with a p99 under 100 ms on three routers and on nine, with shards added while they trade. The target is 2.4 times, with no order refused for a new shard.

The first needs three machines for routers, and a few for venues and traders. The second needs six more.

**Both targets were missed.** The machines were too disturbed to say by how much the router alone misses them.

## The machines

Each was a virtual machine with eight AMD EPYC cores. Three ran the traders, three the venues, and one the audits. Routers used Java 17, TLS and a heap of 8 GB.

- **The hosts withheld up to 60% of a machine's CPU time,** and 10 to 40% was usual. Which machines suffered changed from minute to minute.
- **The network was a tunnel,** which took over a core of each router's machine. Its least round trip was 1.3 to 3.8 ms, so no delay was added between zones. Under load its median was 2 to 12 ms, and the longest of 60 was 51 ms. Traders and venues were as far away, so an order makes at least five such trips.
- **The clocks drifted apart.** After 40 minutes a trader's machine was 73 ms behind a venue's.

Every row below is one run, so only large differences mean anything. Times are p50 / p99 to done, in ms.

## The big night through a power cut

The zone of C0's leader was cut off, and lost its unsynced writes, 33 s into the run. That is the second rush. Its router was started again 5 s later, with no witness.

| Code and seed | Whole run | Calm | First rush | Rush with the cut | Longest gap in acknowledgements | Refused | Audit |
|---|--:|--:|--:|--:|--:|--:|---|
| `eb96593e`, 70103 | 83 / 3,536 | 73 / 245 | 222 / 5,465 | 123 / 3,774 | 135 | 10 | Clean |
| `e0bd7809`, 70110 | 83 / 3,757 | 59 / 190 | 181 / 2,690 | 197 / 5,038 | 216 | 22 | Clean with 80 ms of slack |
| The same with a shard for C0 alone, 70111 | 91 / 5,447 | 92 / 343 | 129 / 452 | 117 / 6,270 | 146 | 48 | **39 `not-final`** |
| `499b15db`, with wire threads, 70112 | 235 / 69,533 | 255 / 71,417 | Refusals | 404 / 39,473 | 535 | **52,363** | Clean with 88 ms of slack, as measured |

In the last run, the machine of C0's leader lost 48 to 62% of its time throughout, and orders were refused even in the calm. A refused order counts as lasting until the run's end. So that run says nothing of the wire threads. It does show that such a leader keeps its shard: it stayed until the power cut, although the other two machines lost only 5 to 16%.

**The election is not the cost.** A successor led within 0.4 s of the cut, and the restarted router, where it was started, recovered unaided. But for some seconds after the cut the slowest tenth of the orders waited for seconds to be acknowledged. A third of the traders then have to connect again over TLS, and the load's own p99 delay was 280 to 840 ms. We did not separate that from the new leader's queue. It is the next thing to trace.
A shard for C0 alone shortened the first rush six times over, and did nothing for the cut.

Three things went wrong in the method:

- In the first run the script's files were not synced, so the power cut emptied them, and the router never came back.
- The second run's first audit allowed the clocks 50 ms, and found `ahead-of-venues`, `fill-after-final` and `open-child`. We then measured the clocks with an echo, and found the 73 ms. With 80 ms the same records are clean.
- In the third the script stopped the routers and venues 7 s after the traffic, while resting orders had up to 20 s to live. The five `not-final` orders that the audit named all expired after that. We did not look at the other 34.

## Three routers and nine

The scenario was `order-path.yaml`, with its three skews at 0.5. Each router was held to four cores, so that the venues could keep up with nine. After a warm-up of 40 s, shards were added under load, each with 100 new contracts and an equal share of the orders. The rate then rose every 10 s.

| Three routers | 2,000 a second | 4,000 | 6,000 | 7,000 | 8,000 | 9,000 | 10,000 |
|---|--:|--:|--:|--:|--:|--:|--:|
| 1 + 2 shards, `eb96593e`, 70105 | 36 / 165 | 31 / 93 | 29 / 71 | **28 / 74** | 37 / 108 | 45 / 223 | 63 / 448 |
| 4 + 2 shards, one API thread, `4f570360`, 70109 | 25 / 84 | 41 / 154 | 48 / 1,667 | | 110 / 4,406 | | Refusals |

| Nine routers | 6,000 a second | 12,000 | 15,000 | 18,000 | 21,000 | 24,000 | 27,000 |
|---|--:|--:|--:|--:|--:|--:|--:|
| 3 + 6 shards, `eb96593e`, 70104 | 65 / 236 | 73 / 266 | 81 / 199 | 107 / 581 | Refusals | | |
| The same with one API thread, 70106 | 42 / 278 | 56 / 271 | 57 / 426 | 68 / 280 | Refusals | | |
| One API thread and cycles twice as long, `1dcaf282`, 70107 | 42 / 163 | 53 / 180 | 61 / 323 | 63 / 611 | Refusals | | |
| 12 + 6 shards, one API thread, `4f570360`, 70108 | 37 / 241 | 53 / 931 | 58 / 3,855 | 55 / 6,205 | 71 / 6,214 | 92 / 3,396 | 119 / 574 |

The audits were clean with 50 ms of slack, but for seed 70109's. It had `ahead-of-venues` and `fill-after-final`, as a clock that is off gives, and its records were gone before the clocks were measured. [A test of that](#what-a-clock-that-is-behind-does-to-the-audit) is below.
**No order was refused while shards were added,** in any of the six runs. The first column includes that time. The load sends no order for a new contract until it is listed.

Two earlier runs tried the method. Three routers at `e21ae4dd` had a p99 of 127 at 6,000 a second and refused from 10,000, with a clean audit. Nine with nine shards from `init` refused from 22,000, and were not audited.

### What limits nine routers

- **The worst machine.** With one leader for each router, a leader's thread was 60 to 78% busy at 21,000 a second. The shards that then flooded were led on machines that lost about 40% of their time. Three routers meet such a machine less often, and so does an order that passes through fewer of them.
- **Two leaders for each router remove that limit.** Each thread was then about 40% busy, and nothing was refused at 27,000, the highest rate tried. The multi-second tails of that run came from one of the three traders' machines, while the other two had p99s of 120 to 800. We did not find why. On three routers, two leaders each did worse than one.
- **Links between all pairs.** Each front has a link to every replica. One API thread halves them, and took about 20 ms off the median. A router of four cores has had one since `97217f72`.
- **Longer cycles gained nothing** that could be seen, and were reverted in `84c611ba`.
- **The load's probes** grow with the square of the routers, since it has a thread for each and every thread probes all. They took a tenth of a core on each of nine routers.

| Target | 0.6.0 | Measured |
|---|---|---|
| `big-night` through a zone's power cut: p99 under 100 ms | Not measured | **Missed,** by seconds, with three shards and with one for C0 alone |
| Nine routers' rate with a p99 under 100 ms: 2.4 times three's | Not measured | **Missed.** Three reached 7,000 a second, and nine were never under 100 ms, in four designs. With no refusal, three took 10,000 and nine 27,000, each the highest tried. |
| Orders refused while a shard is added: none | Cannot add one | **None** |

## What a clock that is behind does to the audit

We took the clean records of a simulated `order-path` run, with seed 70109 and 3,912 orders, and moved every reading of the load's clock. The simulator's record of faults was left out, as a real run has none. The table counts violations.

| The load's clock | Slack | `ahead-of-venues` | `fill-after-final` | `open-child` |
|---|--:|--:|--:|--:|
| Right, 50.1 ms behind, or 73 ms ahead | 50 ms | 0 | 0 | 0 |
| 51 ms behind | 50 ms | 827 | 1,154 | 0 |
| 55 ms behind | 50 ms | 3,799 | 5,523 | 13 |
| 73 ms behind | 50 ms | 3,837 | 5,679 | 13 |
| 73 ms behind | 80 ms | 0 | 0 | 0 |

No other kind appeared. So 73 ms gives exactly the three kinds of the second `big-night` run.
It gives seed 70109's two kinds alone only when the error just passes the slack and the quickest reports' way back. `open-child` needs a child that ends cancelled, and only 13 of 6,170 did here.
On the real network that way took longer and varied more, so the band would be higher and wider. A clock that was behind can therefore explain that run. With its records gone, nothing proves that it did.
