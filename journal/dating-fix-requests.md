# One way to date a FIX request

## Problem

Orders and mass cancels were dated by their arrival, narrowed by the engine's clock. Replacements were dated by that clock, widened by a probe. Each way had a hole that the other lacked: an order from a cut link looked new, and
[a late Logon](bugs/t4-slow-logon-misdates.md) narrowed a true span to 2 ms at its wrong end.

## The design

`RequestDates` gives each request a span, from what its SendingTime says to when it was read. Only the answer to a TestRequest narrows it. Within one engine, Logons and places on a connection decide before any date does.

| Request | In doubt |
|---|---|
| An order | It waits for nothing, and is refused if a cancel-all lies in its span. |
| A replacement | It waits up to half a second for the answer, and is then refused if an amendment lies in its span. |
| A mass cancel | It waits likewise. It bars orders through the end of its span, but ends only those from before the start. If an open order lies between, it is not confirmed (`CancelReach`). |

The leader applies the last rule to HTTP too. A lease's renewal still goes by its arrival, but one from an earlier Logon is refused.

An order with a vague date [keeps its whole span](bugs/vague-order-ended-by-an-earlier-cancel.md). At first it kept only the start, and held-up cancels ended later orders in 40 of 1,505 seeds of `RandomEnginesTest`.

## Numbers before clocks

A replay keeps each message's MsgSeqNum, so that orders an engine's orders and mass cancels across connections. Numbers compare only within one **numbering**, which ends at a reset or when the engine is seen to have lost numbers.
The first version trusted a replay's number whatever its time. A model-run tester [broke that](bugs/standbys-numbers-misorder-a-replay.md).

Clocks still count in two places:

- A copy with PossResend has a new number, so it goes by its TransactTime. A tie counts against the order.
- A standby, or an engine that lost the end of its store, can use numbers twice unnoticed. So numbers count only where the SendingTimes do not contradict them. If they do, [the order is in doubt](bugs/clock-set-back-in-a-replay.md), unless both came on one connection.

## What a second tester found

A model-run tester tried the first version on real processes.

| Found | Fix |
|---|---|
| An order and a mass cancel were resent over a longer way. The order's copy was dated after the first cancel, whose own copy was a repeat, so the order stayed. 0.5.0 had held here. | A bar keeps its engine's own time (`EngineTime`), which orders that engine's copies exactly. A tie keeps the order out. |
| An order that was refused, and resent after a mass cancel on the same connection, went by its new place. | The same. |
| A connection that was taken over had its mass cancel confirmed, although that spared the new connection's earlier order. | That counts as a doubt. |
| The old connection's held-up heartbeat put back its lease's length. | Renewals carry their epoch. |
| A plain rejection was not final for another engine. | Every rejection rules its ClOrdID out, also where no leader had seen the request. |
| Rejecting the main engine's copy barred the backup from the ClOrdID that it had been told was free. | Each engine that was told may send it anew, by its date. |

## Options that lost

| Option | Why not |
|---|---|
| Keep the engine's offset in its checkpoint | The next connection may come from another machine. |
| Take a lower bound on the offset only from round trips | It would also catch a Logon that the network held up. But an engine that answers no TestRequest would have every order dated at its Logon. A round trip now [counts once it has been answered](bugs/steady-delay-passes-for-a-clock.md). |
| Probe the clock for each order that seems old | We built this first. Messages behind a gap seem old too, so it sent needless TestRequests. Orders now start a probe only once the clock has stayed behind. |
| Let a vague cancel end all that it may cover | It ends orders that the trader placed afterwards, and says nothing. |
