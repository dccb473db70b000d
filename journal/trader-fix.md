# The traders' FIX port

## Which engine

The router's own p99 should stay within twice a synced commit, about 1 ms, with 600 to 6,000 FIX sessions and routers of 4
cores. The plan was QuickFIX/J, for its complete session layer, unless a measurement ruled it out.

The trial was an echo: a NewOrderSingle in, an ExecutionReport out, on loopback, with the server in its own JVM (17) pinned
to 4 cores of a shared 32-core AMD EPYC. Orders arrived open loop, at random, and were timed from when they were due, for 10
s after a 10 s warm-up. QuickFIX/J 2.3.1 ran with its dictionary, no message store and no log, and handed each order to one of
two Netty loops, as it would have to hand it to a `Front`. Philadelphia 2.0.0 ran on those two loops. The engines alternated,
three runs each.

| Engine | Sessions, orders/s | p50 µs | p99 µs | p99.9 µs | Cores | Threads | Garbage MB/s | Heap MB |
|---|---|---|---|---|---|---|---|---|
| QuickFIX/J | 600, 222 | 315, 279, 303 | 676, 2,853, 732 | 816, 8,751, 818 | 0.06 | 16 | 2.3 | 17 |
| QuickFIX/J, a thread a session (one run) | 600, 222 | 395 | 1,084 | 3,219 | 0.16 | 615 | 2.4 | 19 |
| Philadelphia | 600, 222 | 148, 179, 84 | 370, 759, 228 | 671, 1,702, 345 | 0.02 to 0.03 | 8 | 0.1 | 11 |
| QuickFIX/J | 6,000, 2,220 | 185, 194, 188 | 407, 409, 628 | 3,749, 3,389, 6,975 | 0.32 | 16 | 23 | 45 |
| Philadelphia | 6,000, 2,220 | 66, 65, 66 | 158, 163, 167 | 227, 642, 620 | 0.09 to 0.11 | 8 | 0.7 | 85 |

QuickFIX/J is not slow, but its three thread hops cost 0.1 to 0.2 ms at the median and 0.25 to 0.5 ms at p99 (2 ms in one
noisy run), out of a budget of about 1 ms above the commit. The lower rate was the slower one for both, probably because idle
threads take longer to wake. Philadelphia wins on time, CPU and garbage, and loses on memory, since it preallocates each
session's fields.

What settled it is that the main thing QuickFIX/J offers, a stored session with resends, is of no use here: a trader must be
able to move to a router that has none of that state. We used Philadelphia's parser through the `fix` module, and our own session
rules; [the parser is now ours too](fix-sessions.md#the-parser). QuickFIX/J became the tests' independent engine and dictionary.

## Sequence numbers without a store

An engine that logs on without ResetSeqNumFlag expects our next number, which died with the last router. Too high is
forgiven with a ResendRequest; too low is fatal.

| Option | Why not |
|---|---|
| Require ResetSeqNumFlag | Engines do not reset by default. |
| Answer with a reset that was not asked for | It leaves the outcome to each engine's reading of the standard. |
| Require NextExpectedMsgSeqNum | Optional in 4.4, and off by default. We use it when it is offered. |
| Replicate the numbers | A commit for each batch of reports, or a lease that needs a quorum at logon |
| Number by the clock | 31 bits last a week at 3,500 messages a second, and clocks differ. |

We derive our number from theirs: a Logon numbered n is answered at 100 n. That is safe while we never get 100 times ahead of
the trader, and a TestRequest makes the trader spend a number. The first design held reports back until the Heartbeat came.
That is needless: the TestRequest is in the same stream, so an engine that has read past it has answered it. The cost is a
ceiling of 20 million on a Logon's number.

A session that is continued now also has a checkpoint in the log: see [fix-sessions.md](fix-sessions.md), which also replaces the
answer below to a ClOrdID that is in use.

## States into events

The cluster gives whole states of an order, from answers and from the stream, in either order and with gaps. `ReportedOrder` keeps
how much has been told and derives the reports in between. ExecIDs are made from the order, so every router derives the same.

- **Skipping fills that a cursor covers** looked safe and was not. A catch-up delivers orders by their latest version, so
  after order B at 10 the cursor would cover order A's fill at 5 before A, now at 20, had been sent. The stream's cursor now
  trails until a batch ends, and goes only on the last report of a state.
- **Forgetting a finished order** after a fixed time would let a late answer tell its life again after a pause. It is kept
  until the stream has passed it and every call that began before its end has returned.
- **A reject for a ClOrdID that is in use.** The standard's ExecType 8 with the first order's OrdStatus is easy to misread as
  that order's death. So is a plain reject of a resent order by a router with no leader, or of a mistyped order that reuses a
  live id. OrdStatus 8 is therefore sent only after a leader has confirmed that the id is free, which costs a refused order one
  more read. Everything else is a BusinessMessageReject.
- **Cursors and NO in standard fields.** User-defined tags fail QuickFIX/J's default validation, so they travel in
  SecondaryExecID, RawData and SecuritySubType.

## What trying it found

- QuickFIX/J, in each of its three ways of numbering, follows a killed leader to another router (`FixFailoverTest`). `jspurefix`
  5.11.4, run once over TLS, moved between routers with stored numbers: its Logon at 11 was answered at 1,100, and it took the gap fill.
- A Logon sent in the clear to a TLS port put the trader's key in the router's log, in hex, inside Netty's error message. That
  message is now replaced.
- A Logout behind a backlog was dropped with the backlog, so a trader with too old a cursor would never have learned why it was
  cut off. A session that is ending now has 5 s to be read.
- A connection holds about 44 KB, nearly all of it Philadelphia's preallocated fields, so the limit of 10,000 stands for 440 MB.
  Sharing one parser and writer on each loop would remove most of that.

## What fuzzing found

`FuzzTest` has two parts: damaged messages, and random trading with held answers, a held stream, unknown outcomes and
reconnections. The first has found nothing in 1,500 seeds of 250 messages. The second failed on 25 of its first 40 seeds,
from two bugs, and passes 1,500 with both fixed:

- After resuming from a cursor, a replayed Replaced report carried CumQty 0, because the fills that the trader already had were
  counted after it.
- A replayed Replaced report lacked PossResend if any request about that order happened to be in flight.
