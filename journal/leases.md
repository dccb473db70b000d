# Leases

**Problem.** In a trial of 0.4.0, a bot was killed, and 1,400 contracts filled in the next 30 s. Its orders must go when it dies, and must stay when only a router or a leader does.

## What was weighed

The losers were not built.

| Option | Why not |
|---|---|
| Cancel when a socket closes | A router's death would cancel the orders of every bot that used it, and a bot that hangs keeps its socket. |
| Log each renewal with its deadline | A renewal is an entry on every shard, so bots could swamp the log. An outage longer than the lease leaves the next leader only deadlines that have passed. |
| Shard 0 keeps the leases, and tells the others of a lapse | With shard 0 down, a dead bot's orders would trade on. Each submit would need to know what shard 0 has. |
| Every shard keeps each lease, and renewals stay in its leader's memory | Chosen. The log has only a lease's beginning, a new length and its lapse. |

The price is that a new leader knows no renewal, and so gives each lease its whole length again. A bot that dies with a leader keeps its orders for that much longer. [Further leaders count on](bugs/leaders-restart-a-lease.md), so a few renewals are logged after all.
Shards can also disagree for a while, since one may lapse a lease while another has a new leader.

## Time that must not count

A leader that is stalled or cut off still has timers, and they fire before it reads the renewals that waited. So leases run by `ServedTime`, which moves only while a majority confirms the leader ten times a second.
A gap between confirmations counts as 200 ms at most. The confirmations are asked for on a timer, and not one after another, or a long round trip between zones would slow the clock and make lapses late.

A front waits 1.5 s for a shard that has no leader. A bot that waits for each answer would then miss a lease of 1 s on the healthy shards. So a renewal is answered within a quarter of its length, with 504 if a shard has yet to confirm it.

An engine cannot see that its FIX renewals fail, since its router still answers its heartbeats. A router that was cut off sent it away after 11.3 s, by when the others would have lapsed a lease of 10 s.
So a session with a lease now leaves after a third of the lease. It stays through an election, because a router that reaches most replicas is as good as any other.

## Many short stalls

[The promise check](promise-check-of-0.5.0.md) saw lapses up to 8.6 s late on routers that were short of CPU. The first guess was that lapses queue behind new orders. They do not: only submits queue, and a lapse hurries its entry.
Logging the gaps between confirmations showed the cause. In a cold start on two cores, three shards had 44 gaps of 200 to 660 ms. Each stopped the clock, so a lease was late by their sum.

| Option | Verdict |
|---|---|
| Count all time, and wait one more confirmation | Not built. A bot whose TLS handshake waits for a stalled router cannot send its renewal at all. |
| Let every gap count for a second | Not built. One stall would lapse the shortest lease. |
| A gap counts for up to a quarter of each lease's own length | Chosen. That is one renewal of a bot that follows the manual. A lease's last 200 ms still run by `ServedTime`, so renewals that waited are read first. |

Three real routers with three shards on twelve cores were all stopped for 450 ms in every 700, for 50 s. Each cell is the median and the worst of 60 lapses, in ms from the lease being due until its order was final.

| Lease | Before | After |
|---|--:|--:|
| 1 s | 1,104 and 1,165 | 1,086 and 1,155 |
| 2 s | 1,613 and 2,070 | 814 and 902 |
| 3 s | 2,636 and 2,688 | 514 and 604 |
| 5 s | 4,163 and 4,685 | 638 and 688 |

In a cold start of the whole cluster on two cores, the worst for those four lengths were 1.9, 2.2, 2.9 and 2.3 s before, and 1.9, 0.8, 0.3 and 0.4 s after.
With the stops on those two cores, and builds beside them, they were 11 to 15 s before and 5 to 13 s after. Each case ran once. No bot that kept trying lost an order in any of them.

**Stalls that outlast a quarter of a lease still delay its lapse.** During one, a live bot and a dead one look alike, so one of the two promises must give way.

## Keeping the log small

A renewal with the same length logs nothing. One with a new length does, so a trader may make only 200 of those a second. Keeping a new length in memory alone was no option, because the next leader could lapse the lease by the old, shorter one.

## Measured

Three routers with two shards and six venues shared three cores of a busy machine. In 15 lapses of a 1 s lease, the venue's record showed the child as cancelled 16 to 107 ms after the lease was due.

## While no key can be confirmed

After most routers have rebooted, a front confirms no key until every shard has had a leader, and so refuses renewals. A shard that had a leader counted that time, and cancelled the orders of a bot that kept trying.

| Option | Verdict |
|---|---|
| Leave it, since the error is towards cancelling | This was the first choice. It breaks the promise, and costs every quote its place. |
| Stop the leases' clock meanwhile | A power cut probably killed some bots too, and their orders would rest for as long as one shard is down. |
| Serve the renewal | A key whose revocation only the missing shard has would get 200, and could make a lease a day long. |
| Refuse it, but restart the timer of a lease that is live | Chosen (`Call.ProlongLease`). |

The wrong guess was that a router which cannot confirm a key cannot tell a live bot from a dead one. It can: the front and the leader both check the key against the desks that they have.
What remains is a restore that forgot a revocation, while the shard that knows of it is down. That key can then keep its own trader's orders resting, which a stopped clock would do for nothing. It logs nothing, and is told nothing.

## While a FIX session is full of cancels

A cancel is never refused for room, so a session with 10,000 unanswered cancels, or 20,000 mass cancels, stopped reading its socket. Its heartbeats waited there too, and a live engine's lease lapsed.

| Option | Verdict |
|---|---|
| Renew for as long as the router is not reading | Tried first, past the bound below. Its test of an engine that hangs up failed: a socket that is not read shows no end of stream, so a dead bot kept its orders. |
| Log the engine out at once | A short burst of cancels would end a healthy session. |
| Go on reading, and keep the bytes unhandled | Chosen (`HeldInput`). Each read renews the lease, and silence renews nothing. |

The bytes are bounded at 2 MiB, which is hours of heartbeats. Past that the socket is not read, and after a third of the lease the engine is logged out. A live one renews with its next Logon, and replays what was not handled.

That was not enough on real processes. Each waiting cancel asked again every 250 ms, so 14,000 resent ones for a shard with no majority filled their API thread on two crowded cores. Its sockets went unread for 8 to 13 s.
In three runs of three, the engine and a bystander lost their leases. On four quiet cores neither did.

| Option | Verdict |
|---|---|
| Park the repeats until the shard has a leader | Not built. A flood or a message limit also causes repeats, and has no such signal. |
| Let 256 at a time count down, and free two more for each that is settled | Chosen (`Repeats`), for orders, cancels, replacements and mass cancels. Fewer than 256 behave as before. |

In one run of the same story, seed and number of cores, both leases held, and all 14,000 were answered 2.9 s after the shard's return.

An engine that fell silent behind 14,000 cancels kept a lease of 10 s for 14.5 s. Held messages renewed it a second time when they were handled, and now do so only on arrival. That was not the main cause, since the next run on two crowded cores took 14.4 s.
Bytes past the bound wait in the socket, where nothing dates them, so they count from when they are read.

## Renewals that a busy router cannot date

In `full-session` 960120, on two crowded cores, two live engines still lost leases of 10 s. The first guess was that they had been logged out, found every port shut, and could not be heard.
The records say otherwise. Times are in seconds past 07:43.

| Engine | Logged out | Connected again | Sign that its new router heard it | Lease lapsed |
|---|--:|--:|---|--:|
| `full2` | 56.5 | 59.1 | Its cancels are in the audit trail from 60.7. | 62.6 |
| `full0` | 56.4 | 59.1 | It hangs up after 6 s without a message, and stayed until 78.4. | 66.3 |

So both were heard in time, and neither Logon counted. An API thread with long turns knows only that a message came since some earlier turn (`ReadClock`).
A leader refused any renewal whose date was in doubt by over 500 ms, and kept nothing of it. A repeat has the same date, so a busy thread could go on reading heartbeats and renew nothing.

| Option | Verdict |
|---|---|
| Keep the ports open | Not built. They cost each engine under 3 s of its 10. |
| Count such a renewal from its latest date | Not built. A dead bot would keep its orders for as long as the doubt. |
| Accept it, from its earliest date | Not built. The bot would be promised a whole lease that it may not have. |
| Refuse it, but let a live lease run from its earliest date | Chosen. The bot lived then or later, so a dead one gains nothing. |

`LeaseTest.aBusyRoutersVaguelyDatedRenewals...` lost its order before the change, and keeps it now.
The story then ran once more, with the same seed on two cores, and a log line added for each such refusal. All three live engines kept their leases, although every port was shut together again.
Shard 0's leader refused 118 of their renewals, which may have been up to 3.5 s old. The silent engines' leases lasted 14.2 and 18.7 s, so P234 still broke for them.
The story had also held once before this change, so that run shows the refusals better than it shows the cure. The first run logged no refusals, and its cause is inferred.

**A lease must still outlast the doubt and the wait for the next read together.** One of 3 s could have lapsed in that run.

## While no Logon can succeed

With shard 0 down, every router shut its FIX port. An engine whose router had died could not be heard, so its lease lapsed on the shards that worked.
A port that stays open would hold QuickFIX/J for good on the wrong side of a partition. So if no router in reach has shard 0, the port is open for 10 s and shut for 2 s in turn, and each refused Logon renews the lease.
An engine loses its `ReconnectInterval` at each dead or shut address, and its lease must allow for that.

**Tests.** `LeaseTest.whileNoKeyCanBeConfirmed...` and `BotSessionTest.whileShard0IsDownForAll...`.

Both were tried once on six real routers with two shards, and four orders on each shard. With shard 0 down for 40 s, an engine that tried an address each second was heard at least every 4.0 s, and kept its lease of 10 s.
A bot whose renewals got 503 for 34 s kept its lease of 5 s. Within 1.5 s of each lease being due after its bot had stopped, the four orders on the working shard were gone.
