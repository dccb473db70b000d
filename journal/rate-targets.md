# Where the rate's targets stand

0.5.0 aimed at twice the orders on each machine, and at no collapse past the limit. **No target for the rate is met.** The figures come from the entries named, and are mostly single runs.

## The work

| Item | State | Designs measured |
|---|---|---|
| Level off past the limit | Done for floods. [Storms of moves](storms-of-moves.md#still-open) are smaller, and still open. | [A window that follows the delay](levelling-off.md), a thread for probes, and slices of submits |
| One cycle in place of naps | Kept. It saved 7%, where 20% was hoped for. | [Five](cycle.md) |
| The compiler's defaults | Not kept, since they lost. Other options changed. | [Six sets](compiling.md#the-defaults-again) |
| Two threads for a leader | Partly done. The second takes only sockets, and a full shard gains 2 to 16%. | [Three](second-thread.md) |
| Less for each order | Mostly undone. Submits bypass Vert.x, and [sums and positions are cheaper](cold-on-few-cores.md#the-archives-writers). | [Three paths for a submit, and four archives](levelling-off.md) |
| Apply each command fewer times | Not kept. It saves about 4 µs, and gives up a check. | [Four, in one thread](applying-once.md) |
| One link for each pair of routers | Not built | [Only a bound on its gain](levelling-off.md#looked-at-and-left), which showed none |

## The targets

| Target | State | Designs measured |
|---|---|---|
| `order-path` at twice 0.4.0's rate, with a p99 under 20 or 50 ms | Missed. [Its p99 is 38 and 162 ms at 6,000 a second](figures-of-0.5.0.md#the-highest-rate), against 19 and 20. | The cycles and the compiler's options |
| One shard at 10,000 a second | Missed. Overloaded, it took 5,200 to 6,000. | The second threads |
| 270 µs of the routers' CPU for each order | Missed. It is 758 and 800 at 6,000 to 12,000 a second, **and 0.4.0 took 732 and 781.** | The cycles, the paths for a submit, and the ways of applying |
| `desk-peak` on 0.65 of the cores | Missed, at 1.01 | [Three ways to share entries and syncs](cycle.md#fewer-entries-and-syncs-at-the-peak) |
| `big-night` doubled, with none refused and a p99 under 200 ms | Missed. Even undoubled, its p99 is 1 to 2 s. | None at the doubled rates |
| `ten-desks` with none refused and a p99 under 200 ms | Missed. Its clean cold runs refused 22,000 to 50,000. Once warm, one had a p99 of 170 to 380 ms in each 10 s, and 2.3 s in the burst's. | Those against storms, and more threads |
| Twice the limit for 30 s: 80% of the best rate, no election, a clean audit, and normal 3 s later | [Each part was seen](levelling-off.md#result), but not all in one run. The last missed only by one election. | Two kinds of client, and four sets of options |
| `flood-queued` passes on nine cores | Met, last at `74543c60` with seed 5402 | |
| 60,000 cancels hold up nobody for a second | [Met](levelling-off.md#cancels), at 0.2 s | |
| `outage` recovers no slower | Missed. It takes [12 to 14 s, against 9 to 11](power-cut.md). | The compiler's options, and a new rule for jams |

## Where the time goes

At 9,000 a second the shards' threads take 45% of the routers' CPU, the API's 25%, the archive 6%, compilers 6%, the logs 5% and the audit trail 4%. Applying commands is 17 of the shards' 45 points.

A cycle that grows to 6 ms was tried by changing two numbers in `Batching.DEFAULT`, in one run each at 8,000 a second. The logs and feeds saved about 0.15 of 7 cores. But that run refused 3,922 orders and the other none, so it was not kept.

`671179dc` ran `order-path` three times at each of two rates, side by side on 12 cores each, after a ramp of only 25 s. All audits were clean. At 9,000 a second it refused 21,450, 2,834 and 0.
Offered 14,000, it took 8,640 to 9,484. Two of the six runs had an election with no fault, which was not traced.
