# Keeping the venue out of the measurement

## The problem

The main number is measured through the venues, so any stall of theirs is charged to the router. At ten desks each venue
makes 333,000 book updates a second, feeds up to 90 subscribers, and must still answer for any child it has ever taken.

All figures are from `VenueLoad` (see `docs/simulated-venues.md`) on JDK 17, on a 32-core machine shared with other work.
The load average is given because it moves the tails.

## Threads

Matching and the market share one loop, because they change the same books. Copying to subscribers has a second loop.
Going from 18 to 90 subscribers took that loop from 0.31 to 0.59 of a core and left the order round trip where it was (p50
0.24 ms, p99 1.0 ms in both, load 12 to 14). One loop for both was not built: the two loads add up to 1.1 cores.

The engine uses half a core at ten desks, and 0.30 with a tenth of the updates. We had guessed a tenth of a core for the
updates. A profile put about half of the Java samples on two lines that only follow a pointer: with 30,000 contracts, an
update is mostly cache misses. Removing those two look-ups gave less than the profile promised, from 0.53 to about 0.49.

## Collector

The venues first ran on ZGC, for its short pauses. Its safepoints were indeed under 1 ms, and it logged no allocation
stall, yet the worst round trip was several times G1's. In the run we examined, the one 43 ms gap in the record came at the
time of the only collection in the timed window. Touching a 1 GB heap in advance did not help (max 37 ms). We suspect page
faults as JDK 17's ZGC moves between its views of the heap, but did not confirm it. The load generator shared the JVM, so the
stall may have been in either.

| alternate runs | load | p99 ms | p99.9 ms | max ms |
|---|--:|--:|--:|--:|
| G1 | 35 | 1.1 | 4.2 | 7 |
| ZGC | 27 | 2.5 | 15 | 34 |
| G1 | 28 | 3.9 | 7.4 | 12 |
| ZGC | 41 | 181 | 344 | 358 |
| G1 | 54 | 5.4 | 16 | 26 |

Two earlier ZGC runs at a load of 14 had maxima of 44 and 46 ms, and two G1 runs at that load 7 and 8. G1 pauses for 4 to 5 ms,
about every ten seconds at this rate. Venues use G1.

## Finished children

A map from id to file position would need about 1 GB for 30 million children, and would stop the engine to rehash. That
is an estimate; it was not built. Instead each entry in an append-only file points to the previous one in its hash bucket,
and memory holds only the newest of each. The table doubles by copying itself, so that both halves of a bucket share the old
chain and nothing is rehashed.

With 30 million children without fills, in a 96 MB heap: 134 ns to add one, 16 µs to find one at random, 22 µs to find
none, and a file of 1.5 GB in the page cache.

## Capacity

`VenueLoad` ran one venue of a six-venue market with 30,000 contracts, no simulated latency and 3,000 immediate orders a second. These figures are from JDK 17 on a 32-core AMD
EPYC virtual machine that was busy with other work (load average 27 to 75), so the tails are upper bounds. A round trip
runs from when an order was due until its last report, over 20 s after 10 s of warm-up.

| subscribers | runs | updates/s (333,333 asked) | engine cores | feed cores | p50 ms | p99 ms | max ms |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 18 | 3 | 333,400 to 333,600 | 0.44 to 0.49 | 0.30 to 0.33 | 0.24 to 0.26 | 1.1 to 5.4 | 7 to 26 |
| 90 | 1 | 333,500 | 0.48 | 0.63 | 0.25 | 1.8 | 17 |
