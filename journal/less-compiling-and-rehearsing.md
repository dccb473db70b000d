# Less compiling and rehearsing

**No default changed.** Neither less rehearsal nor less optimising ended a cold start's refusals.
The entry also has the first audited 30 s of `order-path` beside 0.6.0, and [ends with every target](#every-target) of [twice the orders on each machine](orders-on-each-machine.md).

## The problem

A cold `desk-peak` on six cores had refused about 3,600 orders, and none with the quick compiler alone. We profiled it on 12 crowded Xeon cores, at `bc7b539a`.

| % of the routers' samples | First 15 s of their lives | Next 15 | Next 15 |
|---|--:|--:|--:|
| Compilers | 43 | 41 | 31 |
| The rehearsal | 8 | 9 | 15 |
| Shards | 12 | 17 | 20 |
| The API | 11 | 13 | 12 |
| Wire threads | 8 | 7 | 8 |

The rehearsal's first round took 41 to 43 s there, so it ran beside nearly all of the traffic. Neither it nor the optimiser has a large part to cut. Page faults, which we had suspected, were 0.3% or less.
The floor is the routers' cost with no compiling and no rehearsal, which on quiet cores we estimate at 2.9 of their 4.1 cores. So four fifths of both would have to go, to reach 0.75 times 0.6.0's cores.

## The designs

The rehearsal's switches are `f58ff844`, which `83ae63d3` reverted. They were run on top of `2422821f`.

| Name | What it changes |
|---|---|
| Giving way | The rehearsal pays 30 times for a wait for a core, in place of 3, and may owe 2 s. |
| More rehearsal | It pays nothing for such a wait. |
| No rehearsal | It ends once the router is ready. |
| Rare reports | A method is offered to the optimiser once in 2^17 calls, in place of 2^13. |
| Short profiles | The optimiser takes a method after 1,500 calls, in place of 5,000. Its queue then fills sooner, which keeps other methods out of the slow tier that profiles. |
| Quick compiler | `-XX:TieredStopAtLevel=1` |

We also looked for a way to hold the optimiser back only while CPU is short. A compiler directive excludes a method for good, and the tiers' options cannot change while the JVM runs. [Lower priorities](cold-on-few-cores.md#the-cold-start) were measured earlier.

## Cold on six cores

Each run was the first 20 s of `desk-peak`, with about 13,500 orders, on six of a virtual machine's 32 AMD EPYC cores. **Each figure is one run.** Rows with one seed shared the machine with each other, or with the runs of the next two sections.
"Withheld" is how long all its cores waited for the host's. Every audit that ended was clean.

| Seed; withheld, s; neighbours | Design | Refused | Median `ioc` in each 5 s, ms | Cores: routers; optimisers; rehearsals |
|---|---|--:|--:|--:|
| 692106; 0.6; each other | **Unchanged** | 0 | 1,704; 2,196; 270; 95 | 4.02; 1.36; 0.29 |
| | Giving way | 17 | 2,687; 2,802; 852; 74 | 3.92; 1.37; 0.06 |
| | That, with rare reports | 2 | 2,736; 1,712; 65; 52 | 3.59; 0.86; 0.08 |
| | That, with short profiles too | 21 | 3,047; 2,818; 163; 67 | 3.70; 0.93; 0.06 |
| | The same, with reports at 2^15 | 2 | 2,572; 1,950; 94; 66 | 3.80; 1.27; 0.06 |
| 692105; 0.5; two peaks | Quick compiler | 0 | 905; 152; 85; 65 | 3.58; 0; 0.55 |
| | Giving way | 0 | 2,040; 1,761; 66; 38 | 3.83; 1.33; 0.06 |
| 692104; 3; two of `order-path` | **Unchanged** | 3,613 | 3,113; 3,867; 3,588; 77 | 3.99; 1.31; 0.25 |
| | Giving way, rare reports and short profiles | 2,969 | 2,900; 3,654; 3,555; 260 | 3.59; 1.02; 0.06 |
| 692101; **166**; each other | **Unchanged** | 6,563 | 3,752; 4,522; 4,784; 1,466 | Not audited in time |
| | Giving way | 7,504 | 3,686; 4,882; 4,784; 1,925 | |
| | Rare reports and short profiles | 4,257 | 3,555; 4,162; 3,801; 565 | |
| | Those, and giving way | 5,693 | 3,604; 4,325; 4,325; 428 | |
| | Quick compiler, and giving way | 2,441 | 3,375; 3,604; 3,506; 426 | |

The last five rows are disturbed, and prove nothing. Six cores are on the edge: the unchanged code refused none in one run, and 3,613 beside heavier neighbours.

Pairs also ran side by side on six crowded Xeon cores each, with half the feeds' updates. They were stopped after 20 s without an audit, except the first three, which were clean.

| Orders a second | Design; refused; median `ioc` in the first 5 s, ms | Beside it |
|--:|---|---|
| 450 | Unchanged; 2,317; 2,900 | No rehearsal; 196; 3,883 |
| 450 | Rare reports; 3,684; 3,244 | That, with no rehearsal; 1,317; 3,752 |
| 450 | Quick compiler, no rehearsal; 5; 3,359 | Less inlining and fewer loop passes, no rehearsal; 2,476; 3,523 |
| 400 | Unchanged; 37; 3,063 | Giving way; 1,015; 3,522 |
| 400 | Unchanged; 7; 2,572 | Giving way; 139; 3,113 |
| 400 | Quick compiler; 0; 1,884 | That, and giving way; 7; 3,096 |
| 400 | Giving way; 40; 3,440 | That, with rare reports and short profiles; 0; 2,801 |
| 400 | Giving way; 29; 2,637 | That, with reports at 2^20 and short profiles; 64; 3,309 |
| 400 | Giving way; 76; 3,489 | No rehearsal; 78; 3,391 |
| 400 | Unchanged; 2,804; 2,228 | More rehearsal; 2,590; 3,489 |
| 400 | Unchanged; 77; 3,784 | More rehearsal; 2,665; 2,359 |
| 400 | Unchanged; 2,095; 3,899 | More rehearsal; 25; 2,588 |

The unchanged code refused from 7 to 2,804 orders at one rate there, so a single pair shows little. More rehearsal had no steady effect. At the full rate those cores refused 10,460 of 20,168 orders, and 3,983 with the quick compiler alone.

- **We guessed that the rehearsal hurts a cold start. It seems to help the first seconds.** With less than the usual rehearsal and no other change, the first 5 s were slower in the quiet pair and in all five crowded ones. The likely reason is that it warms the leader while the traders are still connecting.
  Giving way also refused more in all four of those that had it. No rehearsal refused fewer in its two, and would bring back [the slow takeover](warm-successor.md).
- **Rare reports take a third off the optimisers, and end the queue about 5 s sooner.** They do not shorten its first seconds, and [they lose under a heavy load](compiling.md#the-defaults-again). `big-night` was not run with them.
- **The quick compiler alone is still the best start.** But a router starts once and runs for weeks, and [its shards would cost half as much again](orders-on-each-machine.md#the-targets) for all that time. So it is no default, even on few cores.

## The peak on 12 cores

These had seed 692105, 31 timed seconds and 0.5 s withheld. The first two ran side by side, and then the last two. None refused an order, and the audits were clean.

| | Routers' cores | Times 0.6.0's | Optimisers | Shards | p50 / p99 to done, ms | p50 to a venue | Filled, %; surplus, cents |
|---|--:|--:|--:|--:|--:|--:|--:|
| 0.6.0 | 4.21 | 1 | 0.61 | 1.43 | 23 / 101 | 2.7 | 92.2; 2.45 |
| **Unchanged** | 4.13 | 0.98 | 0.75 | 1.16 | 20 / 83 | 2.0 | 93.2; 2.48 |
| Giving way | 4.04 | 0.96 | 0.81 | 1.13 | 20 / 80 | 1.9 | 91.4; 2.41 |
| No rehearsal, rare reports and short profiles | 3.47 | 0.82 | 0.42 | 1.32 | 20 / 87 | 2.1 | 90.8; 2.39 |

Even the last row misses 0.75, and its followers would take over with cold code. The wire threads, which 0.6.0 lacks, took 0.48 cores.

## `order-path` and `ten-desks`

Both versions ran `order-path` side by side on 12 cores each, with seed 692104 and 3 s withheld. It had three shards, both skews at 0.5, 45 s of warm-up with a ramp of 35, and 30 timed seconds. Nothing was refused, and both audits were clean.

| | Orders a second | p50 / p99 to done, ms | Routers' cores | µs an order: routers | Shards | Of that, followers | API | Trail |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 0.6.0 | 3,000 | 12 / 57 | 7.23 | 2,410 | 1,008 | 325 | 449 | 340 |
| `2422821f` | 6,000 | 13 / 46 | 6.17 | 1,028 | 452 | 176 | 166 | 15.2 |

The followers are taken to be the six least busy of the nine shards' threads. **The two rows' µs are not the ratio that the target asks for,** since a higher rate is cheaper for each order.

`ten-desks` ran once on all 32 cores, with seed 692103 and 33 timed seconds. The host withheld **56 s**, so it has still had no quiet run in this release. It refused 59,418 orders, and its audit was clean.
Refusals began in the first 5 s. In the timed part the routers took 17.2 cores, of which the optimisers took 1.9 and the collectors 1.8.

## Every target

| Target | 0.6.0 | Now | Verdict | First design | Second design |
|---|--:|--:|---|---|---|
| `order-path`: twice the rate with a p99 under 50 ms | 57 ms at 3,000 | 46 ms at 6,000 | Met in one pair. The target asks for three. | | |
| Ahead of the outbox, which [had 39 ms at 8,000](orders-on-each-machine.md#the-targets) | | 54 to 69 ms at 8,000, not audited | **Missed** | [Cycles of 5 and 8 ms](cycle.md#longer-cycles-tried-again-in-070): medians of 22 to 42 ms against 19 | [Longer turns, and one API thread](lean-front.md#turns): a p99 of 69 ms against 108, with the cheaper trail |
| Routers' CPU for an order: 0.5 times | 2,387 µs at 3,000 | 1,777, or 0.74, on a disturbed host | **Missed** | Longer cycles: at most 7% less | The cheaper trail and front: 864 µs against 994, at 8,000 |
| `desk-peak`: 0.75 times the cores | 4.21 | 4.13, or 0.98; [earlier](timings-with-wire-threads.md#targets) 0.87 and 0.92 | **Missed** | Giving way: 0.96 | No rehearsal and less optimising: 0.82 |
| `desk-peak`: no slower to a venue | 2.7 ms | 2.0 | Met | | |
| Cold on six cores: none refused | 5,917 | 0 and 3,613; earlier 3,618 and 3,698 | **Missed** | Quick compiler: 0 in both quiet runs | Giving way: 0 and 17. With less optimising: 2, 2, 21 and 2,969. |
| `ten-desks`: none refused, p99 under 200 ms | Not run | 26,327 and 59,418 refused, both disturbed | **Missed** | [Cores for each router](storms-of-moves.md#measured): 28,124 against 108,149 | Eight API threads and six compilers: 143,545, disturbed |
| The API's threads: 150 µs | 449 at 3,000 | 166 at 6,000 | **Missed** below 8,000 a second | [Leaner code and longer turns](lean-front.md#turns): 182 at 8,000 | One thread: 145 at 8,000 |
| The trail's thread: 15 µs | 340 at 3,000 | 15.2 at 6,000 | **Missed,** narrowly | [Less hashing](lean-front.md#the-trail): 20 at 8,000 | [Shorter scans](orders-on-each-machine.md#smaller-changes) too: 15.2 |
| Two followers: 100 µs | 325 at 3,000 | 176 at 6,000 | **Missed** | [Patched rows](adopting-results.md#measurements): 60.8 KB against 64.4 | Only appending, as a stub: 13% of the routers |
| [Each call](orders-on-each-machine.md#each-call), at four doors, on an empty desk and a full one | Commands 586 to 669 ms; the others 2 to 10 | 602 to 694; 2 to 10 | Timed. The command line's start is the worst gap, and is unchanged. | | |
| [A change of one of 100,000 traders](bugs/m14-one-trader-stalled-every-order.md) | 57 MB for three | Under 1 MB | Fixed | | |

Three of those misses do not have two designs that were measured on this code against their own target:

- **`ten-desks`:** both designs were run on an earlier release's code, and none on this one's.
- **The followers:** one design was counted in bytes and not timed, and the other was a stub on 0.4.0.
- **The outbox:** both designs were timed against our own earlier code, and neither beside the outbox.

The three threads' targets were set for `hot-shard`'s rush, and these figures are from `order-path`.
