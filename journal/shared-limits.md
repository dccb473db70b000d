# Sharing a venue's limits among shards

## The problem
Each shard had an equal, fixed part of each limit. Traffic is uneven, so the busiest shard queued while the others left their parts unused.
On `busy-shard` in the simulator (seed 431), the p99 to done was 736 ms with four shards and 96 ms with one.

## Options
Only the last was built.

| Option | Why not, or why |
|---|---|
| One gateway for each venue | Every child would take another hop, and that gateway would need a failover of its own. |
| Leaders tell each other their demand, and each works out its rate | Two that see different figures exceed the limit together, so it needs leases. Demand is also hard to measure: an order that finds a venue busy goes elsewhere. |
| Each earns an equal part, and passes unspent messages to a shard whose bucket is lower | Chosen. Messages are moved and never made, so no partition or failover can exceed the limit. The buckets stay level, so each threshold on a bucket means what it does with one shard. |

A shard keeps 30% of its burst of messages, so its cancels and its next child never wait for another shard. A shard with no leader earns nothing.

## What went wrong
The first version shared the buckets and nothing else, and gained little.

| p99 to done in ms, seeds 431 and 432 | One shard | Four shards |
|---|--:|--:|
| Buckets shared | 143 and 104 | 636 and 329 |
| And the three changes below | 76 and 71 | 76 and 85 |

The planner changed between the rows, so compare only within one. The venues' records showed that the scarce thing was the 20 queries a second of two venues, and not their messages.

- Keeping 30% and one query left a shard with a burst of four almost nothing to give. It now keeps a query only while it has an urgent one waiting.
- All buckets were near empty, so their levels did not say who needed most. A shard with urgent messages waiting now reports a lower level than any other.
- A shard stopped sending children once its waiting queries would take a second at its own rate. It now goes by the desk's rate.

These three were not timed one by one.

`busy-shard` then ran once each way with the busy shard's leader killed, and 8,000 book updates a second. No message was refused for its rate.
In the simulator the p99 to done was 64 ms with four shards and 68 with one. On real processes, on five busy cores, it was 667 and 411, which misses the target of 1.25 times.
On 14 cores of their own, with the full feed and the same kill, one pair had 83.2 and 83.5 ms, and no message was refused for its rate.
At `6b34d0d4` on 12 cores of a busy machine, with a leader killed and seed 83301, four shards had 104 ms and one had 413. Again no message was refused for its rate.

## A burst of resting orders
The rate is shared, but a shard can hold only its own part of the burst. Resting orders that find no room try again in rounds, and each round can spend only that part.
When 1,500 arrived in one instant at a limit of 100 a second, one shard of four placed 297 in 5 s, and a lone shard 502.
I first blamed the other shards' spare queries, and lowered what they keep. That gave 262, and was reverted.
With N shards, the first orders of a contract now try again N times in a round, for as long as that places any. Four shards then place over nine tenths of what one does.

## Redials at a venue that has too few sessions
The first try slowed the redials after any 10 s of failed logons. Two tests rightly failed: trading then resumed seconds late after a venue's outage.
A shard now slows down only while another shard is logged on there, which shows that the venue is up.
Any run of failed logons raises an alert after 10 s, with the venue's reason. A wrong password used to show only in the routers' logs.

## A power cut at such a venue
After a power cut every shard needs each venue's list, and a venue lists only a session's own children. The shard that was left out never got its list, so the whole desk stayed shut.

| Option | Verdict |
|---|---|
| Excuse a shard whose log shows no logon there | The log may be an old one, which is what the list is meant to find out. |
| Let a shard that has its list log out for 6 s | Chosen (`SessionTurns`). Those with no child there go first. |

At first the sessions then stayed with whoever had them last. With six shards and three sessions, a shard with resting children was left out, and could not cancel them.
Two ways to hand them back at the moment of reopening failed too, since a shard that cannot log on keeps changing its leader, which forgets what it owes.
So the rule now holds all the time. A shard says what it needs a session for, and one with less need gives way, unless it has sent a child there in its term.
That exception keeps a trading shard from giving up a session that it could not get back, as while a password is being changed.
A shard can therefore still be left out with children at the venue, if the others have begun to trade. Only more sessions mend that, as the alert says, but [a kill reaches those children](bugs/kill-misses-a-shard-with-no-session.md).
On real processes on two cores, four shards under load shared three sessions after a power cut. The desk opened 19 s after the routers were started, and the audit was clean.
