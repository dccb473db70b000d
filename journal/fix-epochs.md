# Final answers over FIX: an epoch for each Logon

## Problem

An engine takes "no such order" as final, so a copy of that order which some paused router still holds must never enter. Release 0.4.0 logged a *tombstone* for each such answer, which kept out
messages with the same ClOrdID and an earlier or equal SendingTime. It also kept the ClOrdIDs of refused requests on shard 0, so that none was called unknown. That took up to seven lookups and writes across two shards, and it was wrong in three ways.

- With a coarse clock, the order that an engine sent after "unknown" had the tombstone's time, and was rejected as stale.
- Tombstones needed a quota, and a replay that used it up [held a cancel back for minutes](bugs/long-replay-holds-a-cancel.md).
- To spare that quota a status request set none for a cancel's name, and [could be answered about the wrong order](bugs/siblings-of-a-cancels-name.md).

## The test came first

`RandomEnginesTest` runs two engines with clocks that tick every 1 to 1,000 ms and are set back and forth. They reconnect by replay, reset or cursor, while their bytes and the routers' calls are lost or held up.
`Promises` records what each answer promised, and checks it against the ledger. The leader in it is a stand-in around the real ledger, so `SessionEpochTest` checks the real one.

On the old design, 97 of 100 seeds of its first version failed. The table counts seeds, and a seed can fail in several ways.

| Broken promise | Seeds |
|---|--:|
| A new order was called stale | 85 |
| A cancel's name went to a new order, and answers were about the wrong one | 20 |
| A live order got OrdStatus 8 | 14 |
| A cancel ended an order that was sent after it | 6 |
| A name that was ruled out came to an order | 4 |

## The design

- Shard 0 gives each Logon an **epoch**, above the trader's last one and no lower than the clock. Orders and replacements carry it. Each shard logs the highest for each SenderCompID, and refuses lower ones. Cancels carry none.
- Before a final "no", the order's leader logs the epoch and looks for the name once more (`Front.ruleOut`). If one of the connection's own calls has gone unanswered, it raises its epoch first, and repeats any call that the raise overtakes.
- A cancel's ClOrdID is a name like any other, so FIX cannot give it to a new order. HTTP still can, since it would cost each HTTP order a second look in the archive.

The cost is that a refusal binds only one SenderCompID, and that two connections can no longer trade under one.

### A name that no order has

Such a name may be that of a refused or lost replacement, and OrdStatus 8 would then tell the engine that a live order is dead. These options were weighed, and only the last was built.

| Option | Why not, or why |
|---|---|
| Say "unknown", as 0.3.0 did | The order trades on while its trader thinks it dead. |
| Keep refused names, on shard 0 or on their order | Many refusals come just when nothing can be saved, and no router ever hears the name of a lost request. |
| Never send OrdStatus 8 while the trader has an open order on the Symbol | It is sound, but a plain typo would get an answer that few engines act on. |
| **The same, except for orders that this connection sent first** | It has seen every request of its engine's about those, and remembers which it refused. |

The other answer is BusinessMessageReject with reason 1, Unknown ID, and it is just as final. So after a reconnection, an engine with open orders on a Symbol gets reason 1 where it used to get OrdStatus 8.

### Long replays

With no quota, refusals no longer wait. But a session stopped reading at 1,000 unanswered requests, so a cancel still waited behind replacements that were over their rate. It now reads on, holds up to 10,000, and refuses the rest.
On real processes that shared three cores, a cancel behind 4,000 refused replacements was confirmed 0.25 s after the replay was sent, and the last refusal came after 22 s. With a clock that ticks every 100 ms, 0 of 40 orders that followed "unknown" were called stale, against 34 of 40 on 0.4.0. Each is one run.

## What the test found in the new design

Tombstones had done two more jobs than we knew. Epochs stop calls, and a replay brings old messages back as new calls.

| Found | Fix |
|---|---|
| A replay rejected one copy of an order and then entered the next. | `ReplayRefusals` binds the rest of that replay. |
| A crash between the two copies lost that (seed 4465). We had seen the window, and wrongly judged it too narrow to matter. | The checkpoint stays before the first until the whole replay is answered. |
| A cancel got reason 1 for the name of an unanswered replacement, which a replay then applied (seeds 1548 and 1984). | A name that was only traced through another request gets reason 0, which promises nothing. |
| A replacement named a lapsed name, so a later one passed it. In the replay the name served again, and it undid the later one (seed 5849). | Such a replay must be known to follow the order's last amendment. |

Three more came from reading, and are in `UnknownNameTest`.

- A Logon with a cursor skips its gap, so those numbers now count as refused.
- A cancel that was told "unknown" is saved by its number, since its SendingTime may equal that of the order which followed.
- While shard 0 is down, a replacement that a risk limit refused lets later ones pass. After a crash only its SendingTime kept its replay from undoing them, so its order now spends its ClOrdID.
  Holding the later ones back would have stopped a trader from cutting the order's size. The random test did not reach this in 1,000 seeds.

## Review

A model-run reviewer that wrote none of the change tried it on three routers with three shards, with a paused and a killed router, and with a session that went on from a 0.4.0 folder.
Held-up orders and replacements stayed out, and held-up cancels were carried out. It found three wrong answers, of which the first two were known.

| Found | Fix |
|---|---|
| A paused router's cancel ended the order that the engine had since given that name, in 2 of 2 tries. | An order keeps the Logon that entered it, and an earlier Logon's cancel spares it unless it gives the OrderID. |
| The name of a backup engine's refused replacement got OrdStatus 8 on the main engine, whose order was live, in 3 of 3 tries. | Every such answer waits for a save on shard 0, which now says whether the trader has other SenderCompIDs. If so, any open order on the Symbol makes it reason 1. |
| A cancel that a cursor had skipped was replayed at the next Logon, and only its SendingTime kept it from a later order (seed 151). | The checkpoint moves to a cursor's Logon at once. It got there anyway 2 s later. |

The first fix began by sparing only orders that were not marked as resent, since a resent one may be the cancel's own. That protected nothing: the old cancel could as well arrive first, so the engine must resend it too.
`RandomEnginesTest` no longer leaves out an order that follows a resent cancel's refusal, which is how it found the third. It then passed 3,000 seeds.

### The tests that the design changed

The verdict is that they are now as strict as before, apart from the promises that the design gives up: finality across SenderCompIDs, the OrderID in the text about a refused name, and refused names whose orders have ended.

| Test | Finding |
|---|---|
| `RefusedNameTest` | Two cases no longer looked at what became of the held order. They do again. |
| `CancelsNameTest` | Nothing asked by a cancel's name after a replacement had failed to take it. That is back. |
| `RequestOrderTest` | Every held replacement had moved to a second SenderCompID. One of an earlier Logon is back. |
| `TombstoneTest`, now `SessionEpochTest` | A cut-off leader was tried only with nothing to log. Both cases are there now. |
| `IdRangeTest`, now `TrimmedTest` | It drew half as many random numbers. It draws 100,000 again. |
| `SpentIdsTest` | Its bound rose from 20 hashes to 20 for each length of number, which is what exact ranges cost. |
| `ChangeTest`, `ReusedNameTest`, `LongReplayTest`, `FuzzTest`, `StockEngineTest` | They are as strict or stricter. |
| `TombstonesTest`, `RefusedNamesTest`, `BusyFoldersTest` | They lost only checks of what was deleted. The released folders that hold it are still opened. |

## A restore that forgets a Logon

The clock keeps a new epoch above forgotten ones, unless most clocks were far ahead at the forgotten Logon. If shard 0 alone was then restored, the other shards logged that SenderCompID out at each order until the clocks caught up.
Asking every shard at each Logon would make a Logon wait for a shard that is down. So only a session that a shard has refused asks them all, and tells shard 0 what they have seen (`Front.recallEpochs`). The engine's next Logon then works. `DeskForkTest` has the test.

## What stays

- A cancel passes every epoch, and spares an order that a later Logon of its own SenderCompID entered. If the name came in another way, and perhaps after the cancel's SendingTime, the router asks the shard whether a later Logon exists, and if so leaves the cancel to it.
  The date alone would drop the cancel of an engine that had set its clock back. The Logon alone would drop the cancel of an old HTTP order whenever its engine reconnected. With both, only a SendingTime that jumped ahead misleads, and that message looks just like a prompt one.
- An order's memory of its spent ids is bounded. Past 10,000 irregular ones it either counts a skipped number as used or must soon refuse every id.
- `TombstoneReplay` keeps what old logs need: a lapsed tombstone moved the log's clock, and replicas compare that.
