# A starved leader said that it was ready without a majority

## What was seen
With the machine's load near 100, a leader whose followers had gone [reported ready for 6.1 s](../timings-after-the-bug-fixes.md#a-promise-that-broke-on-a-starved-machine).

## The cause
"Ready" meant "has not yet given up". Giving up is counted in the observer's own timer ticks, so that its pauses are not held against others: 5 beats of 50 ms,
17 in a young process or term, and 41 after a short term. On a starved machine each beat takes as long as the thread waits for a processor, and 41 beats of 150 ms are 6.1 s.
The run's logs were not kept, so that sum is a match and no trace. Followers, the check for a stalled disk and the links between routers counted the same way.
A front also believed its own router's leader for as long as that leader's thread said nothing.

The simulator now has `VirtualHost.starve`, which makes each thread wait after each turn. With turns of 300 or 900 ms, `StarvedRouterTest` found leaders and followers ready 3 s after their majority had paused.

## Options
| Option | Verdict |
|---|---|
| Give up by the clock | A starved or paused router would then blame the others for its own delay, and a full machine would hold elections. |
| **Give up by ticks, and report by the clock** | Chosen. Waiting longer costs nothing that matters, but a report must be true. |

A thread that wakes reads old messages, so `LastHeard` dates each by the tick before the last, and not by when it was read.

## The two other breaks of that run
These are explained from the checker's rules and the code, since the records were not kept.

- **Ten submits still got 504 over 5 s after their `enterBy`.** The checker expects a final answer whenever it is playing no fault, and it does not know that the machine is starved.
  A 410 needs a commit that moves the log's clock. A front that has no answer after 4 s, or loses the leader that it asked, must say 504, which is true. No order was entered late.
- **A child filled 0.19 s after its expiry,** where the checker allows 0.15. A venue that keeps expiries checks them before each trade. At any other, only the router's cancel ends the child,
  and it leaves 100 ms ahead. It needs a timer, a commit and the venue's own turn, so three waits of 100 ms make it this late. [The manual](../../docs/routing.md#expiry) says that such a child can fill late if the shard or the venue is slow.

## Afterwards
The same plan of crashes ran once on three cores that nine busy loops shared. No router reported ready or serving without a majority, and every late submit got its final answer.
32 children filled late, all during faults and at venues that keep no expiries. The checker also flagged one FIX cancel that was refused, and took effect when its client resent it after reconnecting.
