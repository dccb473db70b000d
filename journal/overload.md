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

## Telling a flood from a stall
Those age limits fed themselves. A cold leader's turn takes over 25 ms, so each turn shed an order and renewed the flood, and the fronts'
windows fell to one. From cold on 8 cores, `desk-peak` was refused for 18 s, and at times got 38 orders a second through.

Each figure is one run on 8 cores for everything, on a machine whose speed drifted. The flood is `flood.yaml`: 20,000 a second, against about 2,000 that fit. Times are p50 / p99 in ms.

| Rule | Cold, at the peak | Flood: each 503 | Cancel | Normal again |
|---|---|--:|--:|---|
| By age, as above | 6,549 refused | Not recorded | | |
| By count: 5,000 may join a long queue, and later ones are shed on arrival | `failover`: none refused | 53 / 797 | 71 / 3,002 | After 2 s; an election |
| By rate: a flood is 100 ms with three times as many arriving as served, and then the age limit is 25 ms | Not run | 20 / 230 | 71 / 416 | At once |
| By length, with 10,000 allowed for a leader's first 15 s | Not run | 14 / 168 | 272 / 1,408 | After 2 s; an election |
| By length, with a leader's first 10,000 orders allowed, and the queue cut to 128 when it overflows (chosen) | None refused | 33 / 262 | 57 / 432 | After 1 s |

A second flood under the chosen rule, on a heap that was not touched in advance, gave 64 / 648 and 55 / 2,289.

The rule by rate did as well in the flood, or better. It was not chosen because a cold leader also serves under a third of what arrives, and its
age limit is the one that renewed itself. Length needs no such guess: the peak takes over 2 s to queue 1,500 orders, and a flood 80 ms.
An allowance by time failed after an election in the flood. The clients' connections kept 1.2 s of orders queued, with their cancels behind them.

Two more things kept a flood alive. A front's window now stays at 32 or more. And 32 orders a turn is only 320 a second when turns take 100 ms,
so a long turn is followed by a longer slice.

No rule met the aims of 50 ms for a refusal and 250 for a cancel. Seven of the eight cores were busy on average, the load itself sent up to 180 ms late, and the
API threads' profile is flat, with the largest share in sending. Separate machines have not been tried.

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

## What was left
[floods.md](floods.md) takes this up.

Traders who never drop an order still outlast a flood. With `orders.dropAfterMs=null`, 300,000 orders made 970,000 repeats for "no answer", an acknowledgement took 24 / 50 s,
and the audit found 10,318 orders that ended over 30 s after the traffic (`late-final`), and some that had not ended (`not-final`). The rule by age did no better: 27 / 52 s, and 16,610. A trader has four connections, and a repeat queues behind the attempt that it repeats.
A 503 says only that one attempt saved nothing, so an order in doubt is repeated until it is taken, unless it has an `enterBy`.
