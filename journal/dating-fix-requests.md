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

The leader applies the last rule to HTTP too. A lease's renewal still goes by arrival alone, since it is compared with no other sender's request.

An order keeps only the start of its span. So one whose date is vague can be ended by a held-up cancel that in truth came first, just as it would have been refused had that cancel been saved before it.
`RandomEnginesTest` showed this in 40 of 1,505 seeds while it judged by true times, and in none once it counted from the order's span.

## Options that lost

| Option | Why not |
|---|---|
| Keep the engine's offset in its checkpoint | The next connection may come from another machine. |
| Take a lower bound on the offset only from round trips | It would also catch a Logon that the network held up. But an engine that answers no TestRequest would have every order dated at its Logon. |
| Probe the clock for each order that seems old | We built this first. Messages behind a gap seem old too, so it sent needless TestRequests. Orders now start a probe only once the clock has stayed behind. |
| Let a vague cancel end all that it may cover | It ends orders that the trader placed afterwards, and says nothing. |
