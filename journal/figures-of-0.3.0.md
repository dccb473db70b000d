# Figures of 0.3.0

These were measured on 0.3.0's code (`92207b8f`), or on the earlier commit named, and only `sick-venue`, `outage` and `mass-expiry` were repeated after [the fixes](cost-of-correctness.md).

## On one machine

The method is that of [Performance](../docs/performance.md#method), but `bystander` is not audited. "Normal" means that 95% of `ioc` orders end within 150 ms, in that second and every later one.

### A real desk's state

Three runs of each, and none refused an order unless stated.

| Scenario | Measured | Target |
|---|---|---|
| `standing-failover` | Gaps of 116 at most | 200 |
| `handover`: three SIGTERMs | Gaps of 44 at most | 50 |
| `bystander`: p99 acknowledgement beside 2,000 amendments a second; an order with 60,000 fills; a position limit; long lists | 14; 35; 5; 7 at most | 50 |
| `outage`, on 12 cores of a busy machine | First acknowledgement after 5.0 to 5.3 s, and normal after 9 to 10 s; up to 40 refused | 6 s; 10 s |
| On 8 cores, `53c4b2bc`: `desk-peak` from cold; `sick-venue` | p99 63 to 70; 63 to 68 | None refused; 100 |
| The same: a bystander's p99 acknowledgement in `mass-expiry` | 28 to 37 | 50 |
| On 8 cores, `90acd375`: the same in `mass-kill`; in `price-fall` | 43 to 62; 95 to 103 | 50, **missed** |

On slower machines of 8 cores, the first two bystander cases reached 114 and 73, and `outage` took 19 s.

### The highest rate

`order-path.yaml` has instant venues, so it times the router alone. These are single runs on 12 cores, with both skews at 0.5 and a ramped warm-up.

| Parents a second | Commit | p50 / p99 to done | Routers' CPU a parent |
|---|---|--:|--:|
| 10,000, two shards | `d40302e6` | 10 / 25 | 575 µs |
| 16,000, three | `5d040667` | 16 / 50 | 445 µs |
| 20,000, four | `5d040667` | Overloaded | 413 µs |

**The targets are missed:** 20,000 a second at a p99 of 20 and 210 µs, and 40,000 on 32 cores. Nor is Crossvenue ahead of
[the outbox](outbox.md) at 10,000. [The journal](data-layout.md) has the designs tried.

### Single calls

`crossvenue calls` at `41c00c25`, in one run on 8 cores. Each figure is the p99 on an empty desk, and then with 100,000 resting orders.

| | Submit | Amend | Cancel | List | Book | Quote |
|---|--:|--:|--:|--:|--:|--:|
| HTTP | 4.1; 4.6 | 3.4; 4.1 | 2.9; 3.8 | 4.3; 6.5 | 2.9; 2.9 | 2.6; 3.9 |
| FIX | 1.6; 2.9 | 1.5; 2.6 | 1.6; 2.7 | | | |
| Command line | 296; 510 | 356; 559 | 335; 535 | 330; 539 | 328; 537 | 315; 499 |

A command's time is mostly a JVM's start.

## On separate machines

### Method

The machines are AMD EPYC virtual machines with 4 GiB a core and JDK 17. Their network's tunnel takes up to half of a busy 4-core machine,
and their speed varies by up to a factor of two. Compare these figures only with each other.

[Processes](../docs/scenarios.md#separate-machines) run with syncing on and TLS everywhere, and venues and loads have their own machines. Runs passed
`audit --clock-slack-ms 100` unless stated. Times are p50 / p99 in ms. "Normal" means that 95% of `ioc` orders end within 500 ms, in that second and every later one.

### Failures at the peak

Three routers of 4 cores. Each figure is one run.

| Fault | Commit | Longest gap in children | Normal after | Target |
|---|---|--:|--:|---|
| Ten power cuts or partitions of the leader | `92207b8f` | 173 ms | 1 s; once 7 s | 250 ms; 3 s, **missed** once |
| A 4 s power cut of all: one shard; three | `92207b8f` | 12.1; 13.1 s | 24; 25 s | 20 s, **missed** |
| The same, with 50,000 resting orders | `414fc3d8` | 22.3 s | 35 s | 30 s, **missed** |
| Three SIGTERMs beside 25,000 resting orders | `40e40698`, with today's JVM options | 200 ms | | 50 ms, **missed** |

After a cut of all, the routers are cold while 1,800 traders reconnect, and thousands of orders are refused.

### More load

None was refused in these runs. The first two rows have three runs each, and the others one.

| Scenario | Routers | Commit | To done | Target |
|---|---|---|--:|---|
| `desk-peak` | 3 × 4 cores | `53c4b2bc` | 29 to 33 / 78 to 88 | |
| `standing-book` | 3 × 4 cores | `53c4b2bc` | 42 to 59 / 117 to 234 | 1.2 times the peak's p99, **missed** |
| `ten-desks`, six shards | 3 × 8 cores, 4 GB | `dfd2689d` | 70 / 220 | 1.25 times the peak's 85 there, **missed** |
| `order-path`, 4,500 a second | 3 × 4 cores | `dfd2689d` | 27 / 81 | 8,000 a second, **missed** |
| 7,000 a second | 6 × 4 cores | `e7d219cf` | 34 / 136 | 15,000, **missed** |
| 8,000 a second | 15 × 4 cores | `dfd2689d` | 32 / 88 | 34,000, **missed** |

Reads on `standing-book` had a p99 of 70 to 167 ms, against a target of 20. The rates are the highest tried that kept the p99 under 150 ms;
[the journal](scale-out.md) has their settings. [Growing](../docs/growth.md) from three routers to six at the peak left gaps of 177 ms at most in three runs, and refused nothing.

### A flood

`flood.yaml` offers 20,000 orders a second for 15 s, four to seven times what three 4-core routers took. Its clients drop what they cannot send in 100 ms.
In two runs of `69f09612`, the p99 was 249 and 320 ms for a refusal, and 586 and 1,030 for a cancel. **The targets of 50 and 250 are missed.** Trading was normal 1 s afterwards.
