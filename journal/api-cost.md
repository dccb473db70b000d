# What an order costs the API threads

## The problem

At 4,000 parents a second the API threads took 55% of a core on each of three routers. Readers of a standing book add 2,000 books of
18 KB a second. One long order could also hold a thread for as long as it took to write.

The figures below are single runs, on four cores of a machine that other work kept busy.

## JSON

| Writer | A book of 256 levels |
|---|--:|
| Jackson's generator, with money through `BigDecimal` and times through `DateTimeFormatter` | 58 µs, 156 KB allocated |
| **Digits and names straight into one reused array** | 22 µs, 18 KB, which is the answer itself |
| Keeping each order's JSON, or each book's for 100 ms | Prototypes hit 75% and 14 to 19% of the time. Not needed now. |

Jackson stays as the referee in the tests, and still reads requests: that is 4% of the threads, and its errors are good.

## Submits

| Option | Verdict |
|---|---|
| Every request through Vert.x's router, and its key hashed each time | As it was. |
| A parser of our own, below the HTTP decoder | With held states, it saved a prototype 8% of the routers' CPU. It skipped the limits, the metrics and pipelining. |
| **The same gate for all, but submits skip route matching, and a connection keeps its key's hash** | Chosen. The desk is still asked on each request, so a revocation acts at once. |

Micrometer's timers were suspected, and are under 1% of a profile.

## Streams

A WebSocket writes at the end of the loop's turn, once. Holding an immediate order's passing states there for 20 ms was built too
(`e121b9c`), and removed: fronts do it for FIX as well, only when busy, and where the simulator sees it.

An order or a page of over 600 children and fills is rendered on a worker, and a stream writes 256 KB of it a turn. Over FIX, an order's
history of over 500 reports goes out in slices, at the reader's pace. An answer about that very order still sends the rest at once.

## Threads

Each API thread wakes for every batch of every shard, and one thread carried 10,000 orders a second in a prototype. So there is one
for six cores, not one for two. Four cores keep two, to share a storm. This was reasoned from those figures, not measured.

## The result, and the miss

One router, 1,800 traders, a third on FIX. The API threads' CPU includes their fronts.

| Parents a second | `01e0dd2` | Now |
|---|--:|--:|
| 1,500 | 337 µs | 281 µs |
| 3,000 | | 203 µs |

The aim was 40 µs at 20,000 a second, which four cores cannot run. At 3,000, writing to sockets is 21% of the threads, sleeping and waking
8%, writing JSON 7%, and FIX sessions 12%. No Java method has over 2%. The same host made the simulated venues cost 324 µs a parent,
against 75 when their children came in batches, so the cost follows the batching and the host more than any code here.

## A second search for whole passes

One router took 4,000 a second on four cores, and its API threads were profiled again.

| Suspect | Found |
|---|---|
| System calls | A third of the threads, with sleeping. An order needs two writes: its acknowledgement and its end. |
| An order encoded and rendered more than once | A front's own replica hands it over as an object. Both renderings of the JSON are 7%, and they are of different states. |
| Changes sent to fronts with no listener | None are. |
| Vert.x | Submits already skip its router. Its request and response objects are about 7%, and carry the limits and pipelining. |
| FIX's sent messages | 0.5%, in one array. |
| Garbage | 13.5 KB a parent. Amounts through `BigDecimal`, ids and cursors through streams, and a map for held states made a seventh of it, and were rewritten. |

The other design was longer naps: a front's of 1 ms for 0.4, and 0.5 ms for the load and the venues, which have none. In µs a parent:

| | API | Load | Venues | Shards, for scale |
|---|--:|--:|--:|--:|
| One router, 5,000 a second on four cores, one pair: as it is | 134 | 84 | 186 | 130 |
| Fronts nap 1 ms; the load and the venues 0.5 | 110 | 72 | 162 | 124 |
| Three routers, 15,000 a second on 12 cores, the runs that refused nothing: as it is | 158 | 96 | 102 | 199 |
| Fronts nap 1 ms; the load 0.5 | 157, 161 | 94, 96 | 103, 102 | 210, 203 |

While there are cores to spare, naps save the API and the load about a tenth, and can add 2 ms to an order. Much of the venues' difference was their compilers. On a full machine, where the saving is needed, the threads hardly sleep and nothing is saved. They were not kept.
Three of those six runs on 12 cores collapsed, two without the longer naps and one with, after a ramp of only 28 s beside another cluster. **The aim of 55 µs is missed.**

## Floods

A refusal that passes through a `CompletableFuture` stage gets a stack trace, so submits take theirs from the front's own future. One
router that took about 3,800 orders a second was sent 12,400 for 15 s, by a client that drops what it cannot send in 100 ms.

| | Refusals, p50 / p99 ms | Acknowledgements, p99 ms |
|---|--:|--:|
| The first second | 289 / 594 | 560 |
| Each later second | 1 to 6 / 34 to 79 | 48 to 96 |
| The second after the flood | none | 23 |

Cancels' p99 over the run was 280 ms. The first second is the leader's allowance for a burst, 5,000 orders or 1 s, which is what
lets a failover refuse nothing. It was left alone. Refusing by how far an API thread lags was not built, for the same reason: a cold
start looks just like it.

## Where the order path stands

`order-path` had three shards and both skews at 0.5, rose to 15,000 a second in 50 s, and was timed for 15 s. Everything shared 12 quiet AMD EPYC cores. Each row is one run with a clean audit. Threads are in cores, on one router.

| | Taken a second | Refused | p50 to done, ms | Routers' µs a parent | Its leader | Its two followers | API | Audit trail |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 0.4.0 | 12,818 | 99,342 | 7,790 | 538 | 0.58 | 0.25 | 0.83 | |
| `f2503d9f` | 10,843 | 141,593 | 135 | 709 | 0.71 | 0.32 | 0.82 | 0.15 |

Both are past their limits, so the cost includes refusals, and 0.4.0's rate includes the 100,000 orders that were still open at the end. **The aim of 270 µs is missed, and the limit is no higher than 0.4.0's.**

In a profile at 10,000 a second, applying commands was 37% of the shards' threads, and 15 of those points were positions, which 0.4.0 did not keep. The archive's look-up was 1.4%.
System calls were 28% of the API's threads, writing JSON about 9% and reading it 4%. No other part stood out.

The audit trail now keeps its digest, writes FIX text without streams, and compresses at the quickest level. Their gains were not measured apart.
