# No election on a full machine

## The problem
Offered 30,000 orders a second on six crowded cores, 0.4.0 held nine elections in 20 s. Over that run, followers gave up a leader 22 times because its shard's thread had been silent,
and four times because its process had. No leader had failed. Each election made the successor log on again, ask about every open child and hear every unanswered call again.

## Options
| Option | Verdict |
|---|---|
| Longer timeouts for everyone | Every real failover would take that long. Not built. |
| Wait 2 s for any shard whose process still sends heartbeats | A thread that is blocked, as by an adapter, would stop trading for 2 s and not 0.25. It does nothing for a collector's long pause. Not built. |
| Learn from the gaps between a leader's messages | The first long turn has no history, and a leader that proposes in the middle of its long turns shows no gaps. Not built. |
| **Each router says how far behind it is** | Chosen. |

The heartbeats' thread sees that a shard's timer is overdue, and reads that thread's processor time. If it grows, the thread is working and not blocked, and the delay counts as `Strain`.
Strain grows three times as fast as the delay, halves every 2 s and stops at 2 s. The other routers add it to the silence that they bear, as followers and as leaders.
A collector's pause cannot be told from a stopped process while it lasts, but the long ones come when the router is already strained.

At first only the shards' timers counted, and in the simulator a starved leader whose timer happened to be punctual showed no strain. The lateness of the heartbeats' own thread now counts too.
A slow leader also handed over to a router that was just as starved. It now passes over routers that are strained.

## The price
A leader that loses power or is cut off while it is overloaded is replaced after up to 2 s. One that is killed is still replaced at once, since its links close.

## Measured
Offered 40,000 orders a second on eleven crowded cores, one run had no election, and no follower gave up a leader. That run's clients dropped what was a second old, so it is not the same run as above.
In the simulator a calm leader that loses power is still replaced within 50 ms, and a blocked one within 300.
On six crowded cores, one run each of `failover` at 300 orders a second had gaps of 142 ms without an acknowledgement and 170 without a child, where 0.4.0 had 80 and 114.
