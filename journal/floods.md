# Floods that fed themselves

## The problem

[The first shedding](overload.md) bounded the leader's queue of new orders. Yet `flood.yaml` with `orders.dropAfterMs=null` still collapsed, and failed the
audit with `late-final` and `not-final`. Splitting each order's time by the clients' and venues' records showed three queues that the bound did not reach.

| Where | How it showed | Why it grew |
|---|---|---|
| The clients | A 503 took 11 s at the median, and 300,000 orders made 1.7 million repeats for "no answer". | A 503 means "try another router", and all have the same leader. So 20,000 orders a second were 60,000 attempts. One that waited 6 s in the client was in doubt, and was repeated until it was taken. |
| The venues' sockets | From a child's end to the trader took 4 to 5 s, with 1.4 queries a child in place of 0.25. | Reports got 0.3 ms of a turn, and new orders a slice that grew with the turn. Late reports brought queries, and those more reports. |
| Between a front and the leader's queue | An acknowledgement took 1.2 s beside a queue of 128. | A front's window grew until the leader shed, and the leader shed only for what it had read. |

## Designs

Each row adds to the one above. These are single runs with everything on 4 cores, which cannot even refuse 20,000 a second, so they only rank the designs. Times are p50 / p99 in ms.

| | Clients | Each refusal | Cancel | Audit |
|---|---|--:|--:|---|
| Before (`c728f146`) | Queue | 11,146 / 42,248 | 884 / 3,805 | Failed |
| 429 for a flood | Queue | 316 / 7,908 | 3,251 / 12,221 | Clean |
| New orders give way while reports wait (`83b1d88e`) | Queue | 681 / 7,620 | 692 / 4,960 | Clean |
| The same | Drop | 139 / 1,232 | 640 / 2,809 | Clean |
| The window also narrows by measured delay (kept) | Drop | 45 / 737 | 139 / 879 | Clean |

Refusing before the body is parsed was not built: parsing is 3% of an API thread in a flood.

Two things went wrong on the way.

- **The load gave an order up on any 429, even one in doubt.** That flattered the second and third rows, and left 12,000 outcomes unknown in an `outage`. It now
  repeats such an order, as it did after a 503. On 4 cores the queueing clients then fail the audit again, with 5,223 `late-final`. An order in doubt that has no `enterBy` can only
  end by being taken, so no router can work off 150,000 of them in time. It can only refuse fast enough that the doubt never arises.
- **Narrowing by delay fed itself.** A cold cluster's answers are all slow, so the window stayed at its floor, and `failover` on 4 cores refused 8,389 orders
  where it had refused 2. Delay now counts only while a front refuses two thirds of what it gets, and that run refused 2 again.

## Fair shares

Traders take turns in the leader's queue, and in a flood those who already have orders there share half of it. That is not enough at a front, where 1,800 traders
have hardly one order each in flight. So a front scales its window by how much of the recent traffic a trader has had. It counts orders that were let through, since
counting those offered would starve a busy trader altogether. With `one-flooder.yaml` on 4 cores, the flooder was refused 148,133 times and nobody else at all.

## A backlog is not a flood

A queue of 1,500 was a flood however it had come about. Now its orders must also have come at over 2,000 a second, or it must have lasted 10 s. An order that waits 3 s
gets a 503, and throttles nobody.

## Measured

RESULTS

## Left

- Only a leader declares a flood. If API threads fill first, as they may with many shards, orders wait in sockets and no window narrows.
- Refusals for the venues' message limits, the log and memory still fall on all traders alike.
- A FIX order in doubt is repeated by its router until it is taken or stale, so a few enter seconds late.
