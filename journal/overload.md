# Overload

## The problem
A leader refused orders only with 5,000 entries uncommitted or 200,000 orders open. Neither is reached when its thread is
full: the queue is then in socket buffers, where a cancel or a heartbeat waits behind every new order.

Three 4-core routers and one shard, on separate machines, at 1,000 parents a second with a flood of 12,000 for 30 s. Times
are p50 / p99 in ms, from 3 s into the flood. "Without" is `d0e6ea5` with `09ca540` reverted.

| | Without | With, `d0e6ea5` | With, `24310f1` |
|---|--:|--:|--:|
| `ioc` done, if taken | 26,885 / 41,547 | 88 / 794 | 83 / 354 |
| Cancel done | 13,308 / 40,310 | 59 / 668 | 53 / 290 |
| HTTP cancels answered by the router within 250 ms | 13% | all | all |
| Elections | 8 | 0 | 0 |
| p99 done, 5 to 25 s after the flood | 20,642 | 61 | 69 |

All three audits were clean. Without shedding, hardly anything was refused until orders had expired in the queue.

## Options
Only the last was built.

| Option | Verdict |
|---|---|
| A fixed rate, or a fixed number in flight | Capacity depends on the machine, the feeds and how warm the JVM is. |
| Fronts adapt a window to the round trip | A slow disk, a far replica and an election all look like overload. |
| A queue at the leader, shed by age, and a window at each front once it sheds | Chosen. It measures the thread itself and costs nothing until that is full. |

The leader lets in 32 new orders and then reads its sockets. It yields with a timer: Netty runs queued tasks until none is
left, so a task that queues itself would not yield. Age limits differ for a burst (1 s) and a flood (25 ms), because a
failover or a hot contract fills the queue for a moment and should lose nothing. The price is a flood's first 3 s, with a
p99 of 2 to 2.6 s. The window matters because the load tries each refused order three times: over 98% of the 503s were
given within 1 ms, which only a front can do.

## Venue limits
At 3,000 parents a second against six venues of 150 messages a second, every order was accepted, and the median `ioc`
waited out its 3 s, looking for room every 5 ms. With refusal, 611 a second were taken and their median was 61 ms. Refusing
whenever a venue is out of messages would let one venue stop the desk, so it takes all of a contract's venues, and 200
orders already waiting.

## Found on the way
- **Open files.** The first flood used up a router's files, and it exited: 40,000 connections were allowed under a limit of 20,000 files. The
  limits on connections now follow `ulimit -n`.
- **A stalled venue kept getting children.** It still reported fills of resting ones, and each passed for an answer. In a
  10 s stall in the simulator, 274, 552 and 211 `ioc` orders waited over a second on three seeds; counting only replies made
  that 17, 35 and 32. On real processes the p99 in the stall went from 9,466 to 76 ms.
- **The load was not open loop.** With four connections for each trader, the busiest queued their orders in the client, and
  9,000 a second showed a p99 of 6 s on routers that were keeping up.

## What is left
At 33,000 a second there is still no election and memory stays flat, but the API threads fall behind, and orders whose
outcome is in doubt pile up at the clients and in FIX sessions. A 503 says only that one attempt saved nothing, so each is
repeated until it is taken, and they crowd out new orders for 30 s after the flood. Ending that needs a refusal that is
final for the key, which means a replicated record of it, or a deadline on each submit. Neither was tried.
