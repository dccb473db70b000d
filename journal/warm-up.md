# Cold routers

## The problem

A follower never runs the planner, the gateways or the venues' sessions, and a router that has just started has run nothing.
Release 0.1.0 rehearsed: each router traded with the lab's simulated venues inside its own process for about 7 s. That put the lab on a
router's class path and slowed every start, so it went. Two things then got worse:

- **A takeover.** The new leader loaded about 500 classes on its one thread, and logged on 185 to 250 ms after its election, against 30 to 90 ms.
- **A cold cluster at the peak.** On a dedicated 32-core machine, one of three `desk-peak.yaml` runs fell behind for longer than its
  15 s of untimed traffic: 4,174 orders were refused, and one waited 21 s for its acknowledgement. 0.1.0 did not in any of three.

## Options

| Option | Outcome |
|---|---|
| **A dry run:** `LeaderDryRun` routes 900 orders through a `Leader` and a throwaway ledger, with fixed answers | Chosen. It takes 1 to 2 s on a background thread, and leaves about 260 classes for a takeover to load. Alone, it did not stop the falling behind. |
| **Three compiler threads,** in `jvm/router.options` | Chosen. See the next table. |
| A whole throwaway router, with sockets and files | Not built. It is the rehearsal again, which once halted a real router and took a real venue's port. |
| Loading classes ahead, or class-data sharing | Not built. After the dry run, the class log shows most of a takeover passing between loads. |
| Followers that plan in the leader's shadow | Not built. It costs CPU all day, and does nothing for a cluster's first leader. |

## Compiler threads

A run with each router pinned to three cores recovered within 5 s on a crowded machine, where unpinned ones had taken 15 to 30. That pointed
at the JVM's choices for 32 cores. These are the first seconds of a cold `desk-peak.yaml`, with the dry run, three variants at a time on one
32-core machine at a load average of 63 to 76. The first of the default's runs also had a profiler on.

| Compilers | Orders turned down | Median `ioc` in the first 5 s, ms | p99 from 10 to 15 s, ms |
|---|--:|--:|--:|
| The JVM's default | 3,097, 3,034, 2,131 | 2,458, 1,434, 1,270 | 99, 177, 174 |
| **`CICompilerCount=3`** | 0, 0, 0 | 279, 774, 635 | 96, 183, 176 |
| Two, and no profiling while the optimiser has a queue | 0 | 330 | 199 |
| C1 only | 0 | 172 | 746 |

Two threads then did worse than three on `failover.yaml`, side by side: 827 ms without a child against 543. Our explanation, which we did not
confirm, is that many optimising threads both crowd out the leader and keep its code in the slow, profiling tier.

## Takeovers

The longest gaps in `failover.yaml`, and its p99 to done, in ms. Runs alternated, and every audit was clean.

| Machine | Version | No acknowledgement | No child | p99 |
|---|---|--:|--:|--:|
| Dedicated, seeds 7201 to 7203 | 0.1.0 | 294, 332, 307 | 314, 405, 327 | 186, 474, 208 |
| | The dry run alone | 402, 388, 429 | 460, 454, 506 | 1,267, 769, 856 |
| Shared, load 8 to 21 and then 21 to 43 | 0.1.0 | 297, 265 | 311, 280 | 164, 134 |
| | **The dry run and three compilers** | 324, 348 | 372, 396 | 341, 606 |
| Shared, load 30 to 66, not alternated | Neither | 475, 887, 631 | 572, 1,352, 866 | 931, orders refused, 2,767 |

`minority.yaml` at the full peak, one run each, on the shared machine:

| Version | Load | No acknowledgement | No child | Refused |
|---|--:|--:|--:|--:|
| Neither | 24 to 72 | 576 | 1,613 | 3,386 |
| The dry run alone | 69 to 97 | 1,288 | 2,107 | 8,597 |
| The dry run alone | 24 to 45 | 625 | 910 | 0 |
| **The dry run and three compilers** | 32 to 15 | 168 | 504 | 0 |

At a load near 80, 0.1.0 collapsed too: a gap of 2,270 ms in `failover.yaml`, and 11,437 orders refused.

## What failed

The first dry run filled two thirds of every child, so each order took eight children and the run took over 4 s.

## The rehearsal

The dry run reached neither Raft's leader side, nor the sessions, nor the handling of calls, and cold code stayed two thirds of the
gap after a kill: the first child left after 331 ms, against 105 on a router that had led before. A prototype compared these, on ten crowded cores:

| | Gaps without a child: kill, pause, kill |
|---|---|
| The dry run | 394, 387, 110; 207, 416, 102 |
| Three throwaway routers in memory, 2,000 orders | 183, 309, 116 |
| The dry run, with a standby and quick detection | 192, 165, 59 |
| **The throwaway routers, with those** | 67, 64, 66; 70, 92, 56 |
| The same with 500 orders | 110, 81, 60 |
| With no traps for unseen branches, and less inlining | 71, 70, 57; 69, 65, 78. Compiled methods thrown away fell from about 22 to 4. |
| C1 only | 69, 84, 85, and twice the median before any fault |
| Compilers at idle priority | 99, 1,356, 277 |

`Rehearsal` replaced the dry run. Unlike the rehearsal of 0.1.0 it has no socket, file or thread, and takes nothing from the configuration,
so it cannot reach a venue or halt the router. After it, a real takeover loaded 11 classes, against about 260.

Its cost is the difficulty. Alone in a new JVM it takes 4.2 s of its own thread and 10.6 s of the compilers'. Run at once, it added 2 s to the
prototype's outage and 6 s to the time until normal. Waiting only after a restart of all needs to know that there was one, and does nothing
for a cold cluster at the peak. So `SpareTime` charges it for all compiling in the process, whoever caused it. That alone let three rehearsals
fill four cores, and a test's first child missed its deadline; it now pays for waiting for a core too. With the whole lab on four cores it
took 35 s. A router that has just come back may not have finished, so it is the [last to stand](failure-detection.md#what-failed).

## Starting

A router with an empty log, on four cores of a busy machine, until its status says that it serves:

| | Seconds | CPU seconds | |
|---|--:|--:|---|
| As it was | 2.1 to 2.3 | 5.4 | It loads 7,700 classes, spread over a dozen libraries. |
| Without touching the heap | 2.2 | 4.9 | No gain. |
| A class-data archive | 1.3 to 1.5 | 3.6 | [Adopted later](compiling.md#the-class-archive). |

The archive fits one build's jars and one JVM, is 42 MB, and is written by a run that ends in good order, which takes 4 s longer. On JDK 17
nothing makes or renews it by itself, so each upgrade would gain a step, and the installed folder a file that must be written there. So it
waited until the launcher could make it.

What was adopted: only the `router` command's options are read; a snapshot comes when the log is twice its size, where the prototype's outage
spent 4.8 s replaying; and the traders' ports open after the replay. With the whole lab on four cores, where a start is bound by the processors, that last
took an outage's gap from 14.5 to 12.9 s, in one run each. With the binary formats as well it was 8.9 s, and a lone router served after 1.8 to 2.2 s.
The prototype reached 6.2 s on ten cores.

## Where `failover`'s tail is

We traced one run of seed 770101 at `efcd25e7`, with a profiler on twelve cores of a busy machine. Its p99 to done was 171 ms, its longest gap 77 ms, and its audit was clean.
Of 20,914 timed `ioc` orders, 899 took over 95 ms, where the target allows 209.

| Orders that were due | Over 95 ms |
|---|--:|
| In the half second after a fault | 226 |
| In the next half second | 65 |
| From 1 to 1.5 s after it | 197 |
| At other times | 411 |

So the takeovers alone used up the allowance, and a second wave followed each a second later. The new leader's thread stayed 70 to 90% full for ten seconds, while its optimiser was busy.
We guessed that the second wave was the first pass of `MarketMemory`, but the profile has almost none of that. It shows a collection, and no single large cost. Its cause is not known.

[Later work](warm-successor.md) measured three designs. At the time, two seemed worth trying. `ContractWatch` could put off comparing listings, which took 8 to 11% of the thread in a takeover's first 400 ms.
And the compiler could be made to inline `HashMap.getNode`, which takes 3 to 5% of a leader's thread. One run that was to be the baseline, of `026e0bc6`, had a p99 of 1,708 ms at a load of about 70 on 32 cores, so the comparison was given up.
