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
That failed with hundreds of flooders, so orders [now count as they are sent](bugs/f8-quiet-traders-in-a-flood.md).

## A backlog is not a flood

A queue of 1,500 was a flood however it had come about. Now its orders must also have come at over 2,000 a second, or it must have lasted 10 s. An order that waits 3 s
gets a 503, and throttles nobody.

## Measured

At `5805d33e`, one run a row, with a clean audit in all but the last. "Separate" is three routers of 4 cores with TLS, and 8 cores each for the venues and the load. "Steady" leaves out
the flood's first 3 s. "Normal" is the seconds from its end.

| Machines | Clients | Offered; taken | Each refusal | Steady | Cancel | Steady | Normal |
|---|---|--:|--:|--:|--:|--:|--:|
| Separate | Drop | 20,000; 4,493 | 3 / 288 | 2 / 25 | 46 / 1,116 | 48 / 101 | 0 |
| Separate | Drop | 20,000; 2,775 | 4 / 453 | 3 / 40 | 63 / 1,564 | 65 / 184 | 0 |
| Separate, routers on 2 cores | Drop | 20,000; 2,664 | 32 / 1,377 | 24 / 1,392 | 133 / 3,298 | 172 / 3,438 | 2 |
| Separate | Drop | 45,000; 2,257 | 105 / 2,982 | 185 / 3,829 | 789 / 8,688 | 1,316 / 9,219 | 8 |
| Separate | Queue | 20,000; 3,956 | 16 / 2,095 | 10 / 1,684 | 84 / 2,334 | 73 / 2,437 | 0 |
| One of 8 cores | Queue | 20,000; 3,489 | 3 / 168 | 2 / 52 | 49 / 242 | 53 / 142 | 0 |
| One of 8 cores | Queue | 20,000; 3,396 | 7 / 839 | 4 / 433 | 50 / 1,986 | 55 / 531 | 0 |
| One of 8 cores, built to answer 503 | Queue | 20,000; 2,858 | 121 / 3,129 | 121 / 3,198 | 224 / 2,453 | 290 / 2,552 | 2 |
| Separate, built to answer 503 | Queue | 20,000 | 3,616 / 14,631 | | 1,177 / 11,615 | | Never |

The last row **failed the audit**, with 991 `late-final` and 3,595 `not-final`. An earlier try of it had nearly drained 8 s after the traffic, and was not audited. So clients that try
every router after a 429, against the docs, can still outlast a flood.

The aims of 50 ms for a refusal and 250 for a cancel are missed over the whole flood. With clients that drop, at four to seven times capacity on 4-core routers, they are met once it is steady. In its first seconds the
clients open thousands of connections, and the load itself sent up to 0.6 s late. At 45,000 it was 1.9 s late, so that row measures the load too.

On one machine of 8 cores, `desk-peak` from cold, `failover` and `minority` refused nothing. `outage` got slower: normal came 4 to 6 s later than without these changes, in two pairs of runs,
with 112 and 871 refused against 60 and 1,709. Taking turns made the busiest traders' orders wait for the whole backlog and time out, so a leader's first 10,000 orders now go in as they came.

## After an outage

The inherited backlog counted as a flood's pace. In that false flood a cold leader, whose reports are always behind, let in one order a turn, through windows of 16: less than the peak.
Now the pace is counted afresh while a leader is new, a flood's slice keeps to 1,000 a second, and a window stays at 32 (64 against delay).

On one machine of 8 cores, alternately, these are the seconds from the kill to normal, with the orders refused. Other commits lie between the two columns too.

| | Before these changes | After |
|---|--:|--:|
| `outage`, without the three mends | Over 24 (6,411); 13 (2,612) | 19 (4,274); 13 (80) |
| `outage`, with them | Over 24 (5,541); over 24 (3,422) | 15 (105); 18 (142); unpaired, 12 (96) |
| `chaos`, its last kill, with them | 17 (3,850 in the run) | 21 (543) |

## The probe that moved the traders

The guess was that final states waited in the routers. They mostly did not: late in the failed run, an `ioc` order ended 35 / 115 ms after its acknowledgement. The late orders were
acknowledged late, having been in doubt. And the cancels that took seconds came with traders leaving a router.

`/v1/ready` took several queued tasks on several threads. In a flood that passed the 150 ms after which traders move, and each move brings handshakes and puts orders in doubt.
A flooded thread now answers at once from its last check, if that is under 1 s old (`LastReady`). Reading less from flooding connections was not built: an order that waits 6 s in its client is in doubt too.

A flood is also declared with 500 waiting, if they came fast enough, since clients have too few connections at first to queue 1,500. The first refusal came after 193 to 345 ms, against 247 to 592.

One run a row, on separate machines as above, but with half of the load beside the venues. `orders.repeatInFlood` has queueing clients try every router after a flood's 429, as they did after a 503.

| Design | Clients | Each refusal | Cancel | Audit |
|---|---|--:|--:|---|
| `5805d33e` again | Drop | 7 / 438 | 71 / 1,894 | Clean |
| Wider windows (`31a96d17`) | Drop | 27 / 564 | 156 / 3,431 | Clean |
| And a flood declared sooner | Drop | 38 / 910 | 209 / 5,371 | Clean |
| And the quick probe (`69f09612`, kept) | Drop | 8 / 249 | 73 / 586 | Clean |
| The same again | Drop | 8 / 320 | 65 / 1,030 | Clean |
| The same with windows of 16 | Drop | 7 / 272 | 66 / 629 | Clean |
| Windows of 16, slow probe | Queue, repeat | 1,532 / 10,829 | 884 / 23,969 | Failed: 9,841 `late-final` |
| Wider windows, slow probe | Queue, repeat | | | Not run: 84,000 still open |
| `69f09612` | Queue, repeat | 900 / 10,490 | 380 / 4,954 | Clean; drained 15 s after the traffic |
| The same, with the load on one machine, 2 s late | Queue, repeat | 5,209 / 23,160 | 970 / 5,813 | **Failed:** 4,832 `late-final`, 350 `not-final` |

With everything on 4 cores and clients that queue and repeat, the load ran out of heap with 284,000 orders open.

The aims of 50 and 250 ms are still missed, mostly in the first two seconds, when the load also sends up to 0.5 s late. In the first kept run, later seconds give 53 to 141 and 139 to 327.

429 stays. Programs already had to bear it on any submit, with the same `Retry-After`, and those that follow the docs then make a third as many attempts. Clients that queue were
normal within 1 s with it (`repeatInFlood=false`: refusals 10 / 1,562, audit clean), and stay overloaded for over 20 s when they try every router.

## Left

The first and the last of these were taken up in [Levelling off](levelling-off.md) and [Dismissing repeats](dismissing-repeats.md).

- Only a leader declares a flood. If API threads fill first, as they may with many shards, orders wait in sockets and no window narrows.
- Refusals for the venues' message limits, the log and memory still fall on all traders alike.
- A FIX order in doubt is repeated by its router until it is taken or stale, so a few enter seconds late.
- Nothing bounds the orders in doubt of clients that never drop and give no `enterBy`. Each must be taken, so slower machines can still fail the audit. A saved, final refusal would be cheaper than an order. [A prototype of it](bugs/f7-floods-of-clients-that-queue.md) ended the overload.
