# One story for each FIX report

## The problem

Routers store orders, not messages, so a session makes reports from the states that it sees. Fills carried the version that
first held them; amendments, pauses and cancels did not. A session that began later could not tell which of those had been
reported, or where they fell among the fills. After a clean logout one fill brought 508 messages, and one ExecID had `14=0` in
the first session and `14=30` in the second. A cancel's ClOrdID lived only in its session, so its status was "unknown order".

## Options

These were compared by reasoning. Only the last was built.

| Option | Verdict |
|---|---|
| Save in the checkpoint how far each order was told | It grows with open orders, does nothing for cursors, and two engines still get different figures. |
| Give a repeat a new ExecID | The figures no longer clash, but the trader books an event twice. |
| Date only the amendments | A fill's OrdStatus would still depend on whether its session saw the pause or the cancel. |
| **A timeline on the order** | A step for each version that changes the terms, the pause or the cancel. Reports follow from the order alone. |

An order that is never amended, paused or left waiting on a cancel has no steps. A run of pauses with no trade in it keeps only
its last step, so a flapping venue does not grow the order.

Only a submit from this release starts a timeline. Had old entries started one, a replica that replayed them would differ from
one that read an old snapshot, and the state's hash would say so. For older orders a session dates the steps by guess.

A guess changes with the state that is seen, so one ExecID still got two sets of figures. A timeline begun at the upgrade would not date what came
before it. So a guessed step's ExecID names the version and figures that it rests on, and a session that meets the order tells only its last Replaced.
The cost is one Replaced too many after a Logon, until such orders have ended.

## Mass status

It stopped at the first order stamped over 24 hours ago, so one stamp from a slow clock hid every order before it. It now reads all of the trader's
orders that are kept, as a trade capture does. Stopping after some number of old orders would be cheaper, and only make the fault rarer.

## A cancel's ClOrdID

It is indexed with a prefix that no ClOrdID can have. In the orders' own index it would need a search of the archive before each
cancel, and a clash would have to refuse either the cancel or a later order that used to be accepted.

## Replayed cancels

A cancel that finds no order is now saved among the session's refusals, which is exact. A session from the first release has no
record, and then times decide: the two SendingTimes if the order has one, or else the order's entry against the cancel's
OrigSendingTime, corrected for whole seconds of skew. Refusing every doubtful cancel was rejected, since after a crash that
would be all of them.

## Busts

A bust lowers OrderQty on the Trade Cancel itself, and a restatement follows. With the new size on the restatement alone, one
report would still not add up. A replacement's OrderQty is read the same way, or an engine that sent back the restated size
with a new price would lose the busted size twice.
