# Routine queries took the messages that children waited for

**Found by** a model-run tester of [the fix for late cancels](query-takes-a-cancels-message.md), whose author had seen it once and not traced it.

**How it showed.** Twelve orders were to rest on a venue with a very low limit. After the first few children, queries about those took nearly every message.

| Messages a second | Until the last child left | The limit allows |
|--:|--:|--:|
| 1 | Nine had not left after 298 s | 12 s |
| 2 | 50 s | 6 s |
| 3 | 15 s | 4 s |

Five a second and more were not affected.

**Cause.** A routine query waits while a child is short of a message, but that need lapsed after 150 ms. With one shard, a waiting order asks again only every 250 ms. Each message came back too late for one round, and a query took it before the next.

**Fix.** The need lasts 300 ms.

**Cost.** For as long as children wait for messages, a resting child is asked about only if there is a reason. That was always the intended order.

**Tests.** `EarlyWithdrawalsTest.routineQueriesTakeNoMessageThatAChildWaitsFor` failed in all three cases. `otherChildrenWaitForReservedCancelsAndThenLeave` is back from 60 s to its first 20 s.
