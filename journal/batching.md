# Batching that follows the load

## The problem
A leader made an entry as soon as anything waited for one, and every thread woke for every packet. Each entry costs three syncs, six
messages and their wake-ups, whatever it holds. In a prototype at 6,000 orders a second, taking out a fixed gap between entries and fixed naps
between turns (with its single API thread) raised the routers' CPU by 28%. But they added 2 to 4 ms to the median, which a quiet desk must not pay.

## Options
1. **None.**
2. **Fixed:** entries at least 2 ms apart, and turns 0.4 ms.
3. **Following the load:** both are 0 up to 1,200 orders a second on a router, and grow in proportion to those figures at 6,000.

What the waits cost by themselves shows in the simulator, where work takes no time (`order-path.yaml`, one shard, seed 9101). The figures are
p50 to a venue, and p50 and p99 to done, in ms:

| Orders a second | None | Fixed | Following the load |
|--:|--:|--:|--:|
| 667 | 0.53; 1.09, 1.38 | 1.97; 4.20, 5.73 | 0.53; 1.09, 1.38 |
| 3,000 | 0.58; 1.18, 1.45 | 2.16; 4.47, 5.82 | 1.10; 2.02, 2.74 |

On real processes, everything shared one quiet machine of 8 cores (`order-path.yaml`, both skews 0.5, a ramp, 15 timed seconds). Each cell is
**one run:** p50 to a venue, and p50 and p99 to done, in ms; then the three routers' CPU in µs a parent. Every audit was clean, and nothing was refused.

| Orders a second | None | Fixed | Following the load |
|--:|--:|--:|--:|
| 667 | Not run: it is the last column | 3.5; 6.8, 14.2; 3,285 | 1.9; 3.9, 10.2; 3,821 |
| 3,000 | 3.1; 6.9, 27.2; 1,257 | 4.2; 9.4, 20.4; 1,060 | 2.6; 5.8, 19.5; 1,165 |
| 8,000, two shards | 39; 70, 316; 628 | Not run: it is the last column | 7.8; 16.9, 71.5; 565 |

At 8,000 the machine was nearly full, so "none" batched by queueing, and the figures swing. Two variants there were no better: the gap without naps
gave 15; 32, 184; 609, and a 3 ms gap with 1 ms naps 15; 33, 147; 586. 20,000 a second did not fit on these cores: [throughput.md](throughput.md#batching-at-20000-a-second) has it on 32.

In a profile at 8,000, the shards' threads spent about a fifth of their time on sockets, naps and waking workers, which is 45 to 50 µs a parent, and the
log's threads took 44 µs more. Both follow the number of entries, not of orders.

## Why the third
At the desk's peak it is the same as none, to the digit, and under load it is the fixed one.

- **The signal is the rate of orders,** smoothed over about a quarter of a second. A thread's CPU would adapt to the machine, but batching lowers it,
  so the two would chase each other, and the simulator could not play it. Wake-ups would not do either: a quiet desk has 200,000 book updates a second.
- **It is one figure for a router,** since its shards and fronts share its cores. Followers count the same entries, so they nap too.
- **A nap is a task at the end of a turn that had work.** The prototype had a select strategy for epoll, which Vert.x's loops would not take. An idle
  loop blocks as before.
- **A cancel ignores the gap,** whether a trader, the kill switch or the leader wants it. It does wait out a nap at each thread that it passes.

Campaigns draw the rates, the gap (up to 5 ms) and the nap (up to 1 ms) from the seed.
