# Compiling, and the class archive

## The problem
With the whole lab on eight cores, the peak alone takes about five of them, and cold JVMs wanted the rest for a minute. `failover.yaml` refused
3,172 orders in its cold start, and had a p99 of 405 ms. After `outage.yaml`'s kill the first acknowledgement took 16 s, and trading was never normal again.
In a restarted router's first 6 s, the optimising compiler (C2) took 2.8 s of processor time, the quick one (C1) 1.4 s, and the router's own work about 4.

All figures here are from three virtual machines of eight cores, and their audits were clean except where this says otherwise. Their neighbours made them differ, and drift: the
load's own processor time for an order ran from 560 µs on the quickest to 930 on the slowest. Each row is one run, so small differences mean nothing.

## What showed the way
With C1 alone, everywhere, the outage ended in 6.1 s and was normal in 9, where C2 in the routers took 10.2 s and never recovered. So C1's plain code carries
the peak. What does not is the profiling code that runs until C2 is done, on cores that C2 also wants. C2 is still needed for several times the peak.

HotSpot has a tier that only counts calls. It uses it while C2's queue is long, and moves a method on when it next reports and the queue is short.
We made "long" mean not empty, and the reports rare. Methods then reach the profiling tier a few at a time, the hottest first.

## Options
Two kills in 25 s, after a cold start. Venues and load run C1 alone, except in the first row. "Compilers" is their µs for an order, in the routers.

| Routers | Machine | p99, ms | Refused | Compilers |
|---|---|--:|--:|--:|
| As they were | slow | 41,664 | 5,887 | 2,735 |
| As they were | middle; quick | 184; 127 | 0 | 1,939; 1,979 |
| C1 alone | middle | 137 | 0 | 381 |
| Traps for unseen branches again | quick | 132 | 0 | 2,018 |
| Ten times C2's thresholds | quick | 136 | 0 | 1,141, and 880 more in profiling code |
| No branch or cast profiles | middle | 190 | 0 | 2,009 |
| Two compilers, and the counting tier sooner | middle | 219 | 0 | 2,543 |
| That, with little inlining and few loop passes | middle | 151 | 0 | 1,789 |
| The counting tier, reporting every 2^15 calls | middle | 185 | 0 | 1,606 |
| That, with compilers at nice 10 and an untouched heap | middle | 138 | 0 | 1,538 |
| The same with the class archive, at 2^17 | middle | 110 | 0 | 1,461 |

- **Keeping rare branches** does not add to C2's work, so it stays.
- **Nicing both** was [later taken back](power-cut.md#starved-compilers) in routers.
- **Nicing C2 alone** did about as well as nicing both compilers, and would need a program run from outside, with thread numbers.
- **A rehearsal of 400 orders,** against 1,500, saved no compiling that we could see (1,870 against 1,654 µs), and its run was worse: 146 ms against 82. It stays as it was.
- **Excluding cold packages from C2** was not run. An excluded method still passes through the profiling tier, and rare reports choose without a list to keep.

How often a method reports trades a failure's cost against how soon full speed comes:

| Calls between reports | Two kills, middle machine: p99 | `order-path.yaml` at 5,000/s, from 25 s on: routers' µs an order | `desk-peak.yaml`, quick machine: p50, p99 |
|---|--:|--:|--:|
| The JVM's own ways | 184 | 608 | 16, 57 |
| 2^14 | 190, 209 | 633 to 637 | 16, 58 |
| 2^15 | | 691 | 17, 57 |
| **2^17** | 110, 123 | 675, 686 | 17, 58; 18, 60 |

The runs also differ in whether the heap was touched and how the venues were compiled. We chose 2^17. Its price is about 12% more processor time for an order
in the first minute at 5,000/s. We expect that to go as the compiling ends, and did not run long enough to see it. From cold at that rate, it refused half to two thirds as many.

**Venues run C1 alone.** At the peak they cost the same, since their time goes in system calls. At 5,000 orders/s they cost 237 µs an order against 175. With their
C2 niced but otherwise as it was, a cold start still refused 1,870. The load would cost a third more without C2, so it has the routers' options.

## What failed
**Not touching the heap at the start** saves each restart up to 2 s of processor time on these machines, and was adopted for a quarter of an hour. But first touches
then fall inside the collector's pauses: 20 to 40 ms for a minute, and up to 207 for the first. The order path's p99 was 49 ms, against 22 with the heap touched.
Touching a third of it later, with large arrays on a thread of their own, did not shorten the pauses (p99 82 ms).

## The class archive
It takes a lone router's start [from 2.2 to 1.4 s](warm-up.md#starting), and the main thread's time around a restart fell by about a third to a half. The objection was that nothing renews it on JDK 17.

| Who makes it | Outcome |
|---|---|
| The build | It fits only the builder's JDK and paths. |
| A real router, as it exits or on command | A killed router makes none, and a running one stops for seconds. |
| The launcher, before a router starts | A restart after the JDK had been upgraded would wait 15 s. |
| **The launcher, a minute after a start that had none** | Chosen. `ClassTour` loads the classes, by trading with a router of its own. |

There is no key to keep: the launcher has the JVM verify the archive's checksum, jars and JDK. A damaged archive is passed over, and made again.

## Two faults in the timelines
- The HTTP port accepted traders as soon as its first thread listened. That thread took the whole waiting crowd, and the second started up to 5 s later.
  The API is now built while the log replays, and accepts only when all of it listens.
- A follower whose turn came while it synced the old leader's last entries waited a whole beat, 50 ms, and a router seven seconds old won instead.

## Results
With the options chosen, on eight cores. Times are in ms unless marked.

| | Before | Quick machine | The other two, by then both slow |
|---|---|---|---|
| `desk-peak.yaml` from cold: refused; p99 | 0; 68 | 0; 58 | 0; 108 and 202, at 2^15 |
| `failover.yaml`: refused; p99; gaps | 3,172; 405; 143, 251 | 0; 76; 52, 73 | 0; 408 and 604; up to 163, 240 |
| `outage.yaml`: first acknowledgement; normal | 16 s; never | 6.1 s, twice; 12 and 13 s | 8.7 to 9.5 s; not in the 25 s left |

`failover.yaml` meets its targets only where the cores are not shared. `outage.yaml` misses both of its own, which are set for twelve cores; we did not run it on twelve.
With the heap untouched it took 5.1 to 7.4 s, and 8 to 12 s to normal, on the quick machine. With C1 alone it took 6.1 and 9. After a restart the API's threads are now the largest cost.

On the slowest machine, two outages failed their audits with `fill-after-expiry`: the leader's turns lasted over 200 ms, and it sent new orders while expiries waited.
Since expiries have had [slices of their own](time-budget.md), two outages as badly behind have passed.

## The defaults again

A long, warm run had shown the JVM's defaults to be 16% cheaper for each order. So six sets of options each got one run on twelve quiet AMD EPYC cores, with JDK 17, at `569898de`. None was audited.
`order-path.yaml` had three shards, and rose to 10,000 a second in 20 s. The other run was the peak, with two kills of the leader and then one of all.

| Routers | Refused in `order-path`'s first 50 s | Its p99 at the end, ms | p99 through the kills, ms | Their gaps, ms | First acknowledgement after the outage, s |
|---|--:|--:|--:|--:|--:|
| As in 0.4.0: reports every 2^17 calls, rare branches kept | 140,425 | 975 | 274 | 98, 77 | 7.3 |
| Reports every 2^13, and less refining of cards | 54,825 | 668 | 261 | 71, 71 | 6.9 |
| **That, without rare branches** | 14,797 | 83 | 182 | 69, 79 | 6.0 |
| The same at 2^15 | 25,605 | 457 | 280 | 64, 89 | 5.5 |
| At 2^13, with the default inlining and three compilers | 68,832 | 832 | 263 | 71, 52 | 6.7 |
| All defaults, with four compilers | 94,452 | 410 | 402 | 83, 78 | 8.4 |

**The defaults lose for as long as a run lasts.** With one optimiser they kept it busy for over 65 s. They also had the worst cold start, with a p99 of 1.9 s against 0.3 for 0.4.0's options and 0.4 for those chosen.
We had believed that keeping rare branches cost nothing and shortened takeovers. Here it only cost. A router that runs for days may still gain from the default inlining, which was not measured.

The load has the same options, and is no longer niced. Venues now optimise their hottest code too: at 6,000 a second they took 1.1 to 1.2 cores after 35 s, against 1.5, and up to 0.8 more while they compiled.

**`outage` misses its target of 6 s by far.** On these twelve cores the two best rows were normal after 14 s, and the others not within that. A restart is a chain of about 1.3 s of processor time with no large part.
Then a cold leader takes about 1,250 orders a second, while 667 keep coming and over 3,000 are waiting. To be normal in 6 s it would have to take over twice as many. The FIX port now looks for a leader every 100 ms, where 500 held a third of the traders back.

On 32 cores at `b7364830`, one unaudited run each was cut off about 10 s after the kill. With the options chosen, the first acknowledgement came after 5.1 s, 207 orders were refused, and those of the tenth second had a p95 of 333 ms.
With the quick compiler alone it was 4.9 s and 94 refused, and the ninth second had 1,212 ms, against 919. So the optimiser is not what holds the recovery up. 0.4.0 refused 71 to 165 on another host, and was not run beside these.

## Why the optimiser is still busy after a minute

We suspected deoptimisations. A log of every compilation, in `order-path` on three shards with a ramp to 4,000 orders a second, showed few. This is one router, on 12 crowded Xeon cores.

| Seconds since its start | 0–10 | 10–20 | 20–30 | 30–40 | 40–50 | 50–60 | 60–70 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Methods optimised | 788 | 856 | 579 | 749 | 668 | 377 | 230 |
| Optimised code thrown away | 62 | 109 | 79 | 66 | 41 | 68 | 20 |

Its 4,347 compilations were of 3,671 different methods. The optimiser is working through a long tail: a method that runs once for each log entry needs most of a minute to reach its threshold.
By the last columns it takes about 40 µs an order on each router, and over 90% of the Java samples on the shards' and the API's threads are already in its code.

The two other routers tried reports every 2^11 calls, and fewer loop optimisations. Their optimisers took 37 and 36 µs against 47, but they led different numbers of shards, so that shows nothing. The options stay.
