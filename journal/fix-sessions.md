# Continuing a stock FIX engine's session on any router

## The problem

The first release remembered nothing of a FIX session. A program that kept our cursor lost nothing. A stock engine lost a fill
whose order ended more than a few seconds before its next Logon, because its ResendRequest got a gap fill. A cancel that it had
numbered and stored while disconnected was never asked for. Two things must be known on any router: which reports the engine has
read, and which of its messages were answered. No order or report may wait for that to be saved.

## Options

These were compared by reasoning. Only the last was built.

| Option | Verdict |
|---|---|
| Replicate every message before it leaves, and resend by number | Exact, with no repeats. It puts a second commit before every report, and one session's reports come from all shards. |
| Derive the numbers from the log | A session merges several shards' streams with rejects and heartbeats, in an order that no log has. |
| Keep nothing: report the last day, and ask from 1, at every Logon | Each reconnection replays a day both ways, and a trader away for longer still loses fills. |
| Keep the store on the router | A trader must be able to leave a dead router. |
| **A checkpoint in the log that trails the session** | Safe because both directions bear repeats: ExecIDs come from the order, and ClOrdIDs identify orders. |

A checkpoint is (their next number, our next number, the stream's cursor). Each API thread saves all of its changed sessions in
one command every 500 ms, so the log gains at most a few entries a second for each thread, whatever the load. A Logon costs one
commit. The checkpoints are in shard 0, which already holds the keys: the same call then stops a router that is behind from
accepting a revoked key, and a session's home does not move when shards are added. The price is that a Logon needs shard 0.

## Knowing what was read

- A TestRequest, 2 s after a report, confirms all before it. That alone would repeat up to 2 s of reports at every Logon.
- So the latest, unconfirmed checkpoint is saved too. Our Logon always leaves a gap, and the BeginSeqNo of the engine's
  ResendRequest shows whether it read that far. After a logout, or a crash half a second after the last report, nothing is repeated
  but the New of an order with no fills.
- That number means something only until the next connection moves it. Our own gap fill does so, and a Logon that was cut short
  would then pass over the missed reports. So opening a session drops the unconfirmed checkpoint, and commits before we answer.
  For the same reason a refused Logon is numbered beyond a gap.
- An engine that asks for less than it confirmed has lost its store's tail, and is told everything since its numbers began.
- The old limit of 20,000 replayed orders ended the session. A stock engine would have met it at every Logon, so the replay now
  goes at the reader's pace.

## Replays

Asking for the gap brings a danger that the old design did not have. An order is refused, the router dies before the next
checkpoint, and the engine replays the order to a router that takes it. The trader thinks it dead, and may have sent another.

| Option | Verdict |
|---|---|
| Never enter a replayed order after a crash | It also refuses the order that was stored while disconnected, which is the common case. |
| Save "this session is refusing" before the first refusal, and keep it for 5 s | Built first, to spare the log a commit for each order that is shed. Every order replayed after a crash in such a run was doubtful, and so were those of a router that was cut off, whose refusals were never told. A doubtful order waited unanswered for 2 minutes and held back the checkpoint. An outside check found that. |
| Record each refusal on the order's own shard | Exact, and no session state. A kill switch at 200 orders a second would keep 24,000 records, and each shed order would still cost a command. |
| **Save the MsgSeqNums of refusals before telling them** | Exact. An API thread's refusals share one save every 5 ms, so a flood costs at most 200 commands a second. |

If the save fails, the refusal is dropped and the order is reported as Pending New, which is then the truth. A session lists 256
numbers; older ones merge into one bound, under which everything is doubtful. Sessions that log on with ResetSeqNumFlag or a cursor
are not asked for replays, so they are saved as "refusing", and their refusals never wait.

A rejection is final only when no other copy can be saved, and a frozen router may hold one. Waiting for the deadline below made
that so, but took 2 minutes. It also missed a case: a replay that the kill switch rejected, whose first copy arrived once the switch
was off. Now an order in doubt is rejected through a fence, which is a command on its shard. It finds the order, or bars every FIX
message with that key that was sent before the one being answered. The trader can still use the ClOrdID again. A fence is dropped a
minute after its copies are stale, and the log's clock is moved past them in the same command.

Every FIX order has a deadline of its first SendingTime plus 2 minutes, judged by the log's clock, so "stale" is final. Thirty
seconds would suit an `ioc` order better, but would refuse every order of an engine whose clock is as slow as the standard
allows. The deadline cannot be `enterBy`: that is a term, and a PossResend has a new SendingTime. It is stored beside the terms,
with the routing fields and a token. The token tells a duplicate from our own message repeated to a new leader.

## Busts

CumQty and AvgPx are net of busts, as an order management system expects, while `filled` over HTTP stays gross. FIX cancels
whole executions, so a bust of part of a fill is a Trade Correct to what is left.

## The parser

Philadelphia 2.0.0 ends every field at the first delimiter and reads any byte of a tag as a digit. After
`354=5|355=note||762=NO` the outcome was lost, and `2B=3` was OrderQty. Checking frames before it would have meant parsing them
twice, and it could still not hold a data field. Our parser indexes the frame in place, and the writer fills one array. That also
removed the limits of 64 fields and 256 bytes that ended sessions, and the 44 KB that each connection preallocated.

## What the acceptance scripts found

QuickFIX/J's 65 scripts for FIX 4.4 were played against a real router by a throwaway script. They found one fault in the new code:
after a short CheckSum field, skipping the whole frame took the start of the next message with it. Given a Password, an execution
report in place of the echoed order, and room for the `live:` TestRequest, 55 behave as written up to their Logout. Ten differ on purpose:

| Script | The script expects | A router does this | Why |
|---|---|---|---|
| `1b`, `AlreadyLoggedOn` | A second connection with the same CompIDs is dropped. | It is accepted, and takes over the checkpoint. | The first may be dead on another router, and nobody can tell. |
| `14e`, `14i`, `14j` | A Reject for a bad value or group in any field | Only fields that it reads are checked. | The others cannot change the order. |
| `14a` | RefTagID 0 or -1 for such a tag | A Reject without RefTagID | It is not a tag. |
| `19a` | A PossResend repeat is ignored. | It is answered. | The trader resent it because it had no answer. |
| `6` | A disconnection one interval after an unanswered TestRequest | It waits two. | A pause in the trader's process should not cost the session. |
| `21`, `QFJ934` | Other message types are processed. | BusinessMessageReject | It takes only the six requests above. |

We also chose these departures from the standard:

- A bad tag in a message whose header and CheckSum are right gets a Reject. Ignored as garbled, it would be resent for ever.
- A message that arrived early is acted on even if a gap fill then passes over its number.
- Only CompIDs, MsgSeqNum and SendingTime must come before the body.
- HeartBtInt 0 is refused, because a dead connection would then be kept for ever.

## What QuickFIX/J found

Five initiators with file stores sent 25 requests a second each to three routers and two shards, for 110 s and then 90 s. Routers
were killed singly and all together, and paused; engines were killed and restarted. In 15,600 orders no fill or ending was missed,
no refused order traded, and every repeated fill was marked (up to 140 of an engine's 1,200). Only the engine with `ResetOnLogon`
lost requests, which it discards itself.

- With NextExpectedMsgSeqNum, it ended a replay with a gap fill of nothing and then used that number again. We rejected the first and
  logged out at the second. Such a gap fill is now ignored.
- One trader's kill switch was flipped every 0.7 s, so its session was always refusing. Under the first design, all that it had
  stored while disconnected was doubtful after each crash: 806 orders were rejected as stale, and none of the 705 refused ones was entered.
- After an upgrade from the first release, whose sessions have no checkpoint, two of 173 fills were missed. Their orders had ended
  before the stream began, so their replays got only a status. Those orders are now told from their beginning.

With exact refusals and fences, the same five engines ran for 90 s more, with routers also cut off four times. Six seconds after
the last request, every order had its answer, but for three that the `ResetOnLogon` engine had discarded. Of the kill switch's
trader's orders, 2 were rejected as stale in place of 806. None of its 919 refused orders was entered.

## What the checkpoints cost

One run of each, on a shared machine of 32 cores with a load average of 35 to 45, so small differences are noise. `desk-peak` ran
for 32 s with 30,000 book updates a second; a third of its 1,800 traders use FIX.

| Time to a venue in ms, p50 / p99 | Over FIX | Over HTTP |
|---|---|---|
| `desk-peak`, first release | 1.89 / 20.9 | 1.91 / 17.9 |
| `desk-peak`, with checkpoints | 1.79 / 22.8 | 1.80 / 23.5 |

In the log that this run left, checkpoints were 1,260 commands beside 16,931 submits, under 1% of the commands and 3% of the bytes.

Logons play no part in the gap after a total outage. With 200 FIX traders and all routers killed for 2 s, it was 6.3 s (8.0 s in
the first release): 2.3 s for the routers to start, 1.5 s more until a leader, and 0.4 s for the venues' logons. The slowest order
took 6.89 s to reach a venue over FIX, and 6.86 s over HTTP.
