# A kill at Kalshi ends slowly after a starved failover

This bug is open. It trades nothing wrongly, but a child can fill until it is cancelled.

**How to see it.** Rest 3,000 children on the simulated venue with Kalshi's protocol, 27 messages and 30 queries a second, which allows 130 cancels a second. Turn on the desk's kill switch, and kill the leader a second later. This is the staged case of [V3](v3-v4-searches-from-nothing.md), with three or more clusters on four cores.

| Code | Clusters on the four cores | Result | Reads |
|---|---|---|--:|
| `fb85f358` | About three | 244 children still rested after 47 s | 768 |
| `fb85f358` | Two to five | 46 still rested after 47 s | 796 |
| `fb85f358` | Two at most | All had gone after 23 s | 332 |
| 0.6.0 | Two | All had gone after 22 s | 203 |

0.6.0 was not tried on starved cores, so we do not know whether this is new.

**What the second run's record shows.** The lead changed once, and hardly a cancel left for about 4 s. Then they left at the full 130 a second, until about 200 children were left. Those went at 9 a second, each just after a query of its own. So the limit on queries set that pace, and not the CPU.

**Likely cause, from reading.** A new session can cancel a child only once a list or a query has brought Kalshi's id for it. The lists had evidently not brought those ids. `RestingChildren` stops waiting for a list that brings no page for 500 ms, which a starved leader can bring about. This was not confirmed.
