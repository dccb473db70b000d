# Where the rate's targets stand

0.5.0 aimed at twice the orders on each machine, and at no collapse past the limit. **No target for the rate is met.** The figures come from the entries named, and are mostly single runs.

## The work

| Item | State | Designs measured |
|---|---|---|
| Level off past the limit | Done for floods. [Storms of moves](storms-of-moves.md#still-open) are smaller, and still open. | [A window that follows the delay](levelling-off.md), a thread for probes, and slices of submits |
| One cycle in place of naps | Kept. It saved 7%, where 20% was hoped for. | [Five](cycle.md) |
| The compiler's defaults | Not kept, since they lost. Other options changed. | [Six sets](compiling.md#the-defaults-again) |
| Two threads for a leader | Partly done. The second takes only sockets, and a full shard gains 2 to 16%. | [Three](second-thread.md) |
| Less for each order | Mostly undone. Submits bypass Vert.x. | [Three paths for a submit, and four archives](levelling-off.md) |
| Apply each command fewer times | Not kept. It saves about 4 µs, and gives up a check. | [Four, in one thread](applying-once.md) |
| One link for each pair of routers | Not built | [Only a bound on its gain](levelling-off.md#looked-at-and-left), which showed none |

## The targets

| Target | State | Designs measured |
|---|---|---|
| `order-path` at twice 0.4.0's rate, with a p99 under 20 or 50 ms | Missed. [Overloaded, it took 10,843 a second](api-cost.md#where-the-order-path-stands), against 12,818. | The cycles and the compiler's options |
| One shard at 10,000 a second | Missed. Overloaded, it took 5,200 to 6,000. | The second threads |
| 270 µs of the routers' CPU for each order | Missed. It is 709 when overloaded, **and 0.4.0 took 538.** | The cycles, the paths for a submit, and the ways of applying |
| `desk-peak` on 0.65 of the cores | Missed, at 0.85 | [Three ways to share entries and syncs](cycle.md#fewer-entries-and-syncs-at-the-peak) |
| `big-night` doubled, with none refused and a p99 under 200 ms | Missed. Even undoubled, its p99 is about 1.6 s. | None at the doubled rates |
| `ten-desks` with none refused and a p99 under 200 ms | Missed. Its clean cold runs refused 22,000 to 50,000. Once warm, one had a p99 of 170 to 380 ms in each 10 s, and 2.3 s in the burst's. | Those against storms, and more threads |
| Twice the limit for 30 s: 80% of the best rate, no election, a clean audit, and normal 3 s later | [Each part was seen](levelling-off.md#result), but not all in one run. The last missed only by one election. | Two kinds of client, and four sets of options |
| `flood-queued` passes on nine cores | Met, last at `74543c60` with seed 5402 | |
| 60,000 cancels hold up nobody for a second | [Met](levelling-off.md#cancels), at 0.2 s | |
| `outage` recovers no slower | Missed. It takes [12 to 14 s, against 9 to 11](power-cut.md). | The compiler's options, and a new rule for jams |

The first things to cut are what 0.4.0 did not have. In the last profile, positions were 15% of the shards' threads, and the audit trail took 0.15 cores on each router.
A later count by thread found [more in the archive's writers](cold-on-few-cores.md#why-the-options-were-not-put-back): 0.7 to 1.4 cores over three routers at 9,000 a second, against 0.3.
