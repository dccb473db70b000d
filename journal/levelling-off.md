# Levelling off past the limit

## The problem

`order-path.yaml` on three shards and 11 crowded cores was offered 16,000 orders a second for 13 s. It took 4,000 to 6,000, acknowledgements came up to 24 s late, and it needed 18 s to recover.
Two things fed that.

- **A front's window never fell below 64.** With 12 fronts and three shards, that kept half a second of orders queued. Each held a client's connection, and refusals waited behind them.
- **A refusal cost the router about 55 µs and the load 35.** The load tries a refused order three times, so refusing one cost nearly half as much as taking it.

## The window

It now follows the delay down to 8 orders, and aims at 30 ms over the quickest answer. The old floor was there because a cold cluster is slow at any rate. A floor on the rate, 200 a second for each front, does that job instead.
A front also begins a flood by itself if every answer has taken 300 ms for 2 s while orders came fast, since the leader cannot see a queue that lies before it.

A burst of 5,000 orders on one contract, as in `ten-desks`, was taken for a flood. Letting any backlog grow to a second's work failed two tests of how soon a flood is seen. So only a backlog that is mostly for one contract may grow, to 6,000.

## The cost of a request

`wrk` kept 1,000 connections busy with a submit that is refused once its terms are read. The three routers ran side by side on four cores. These are the API threads' µs for each request, in the last two of four runs of 7 s.

| | µs |
|---|--:|
| Through Vert.x and the gate, as before | 31.5, 28.3 |
| **From Netty's decoder, without Vert.x** | 26.7, 27.0 |
| A parser of our own for plain requests (`6738ad58`) | 24.7, 24.8 |

The parser saved 2 µs more, and would have had to agree with Netty's for ever, so it was taken out. System calls are over a third of what is left. The audit trail takes another 9 to 10 µs for each request, on its own thread.

Reading a time compiled two patterns, for every order with an `enterBy` or an `expireAt`. The load now writes its requests as bytes. With those, the parser and [the compiler's options](compiling.md#the-defaults-again),
nine crowded cores refused 40,000 attempts a second, where they had averaged 28,000. Those changes were not measured apart.

The load still asks for whole orders on its streams. Small ones would spare the routers work that 0.4.0 had to do, and would hide settled children from the audit.

## Result

Twelve quiet AMD EPYC cores for everything, at `569898de`, with the compiler's options varied. The limit was about 11,000 a second. Each row is one run that was offered 28,000 for 15 s, and counts its last 10 s. **None was audited.**

| Clients | Options | Taken a second | Time to done in the flood, p50 / p99 ms | 5 to 10 s afterwards | Elections |
|---|---|--:|--:|--:|--:|
| Stop at a 429 | Rare branches kept | 8,800 | 123 / 424 | 15 / 61 | 0 |
| Stop at a 429 | As chosen, but reports every 2^15 calls | 9,900 | 97 / 270 | 12 / 53 | 0 |
| Try every router | As chosen | 11,000 | 3,654 / 5,014 | 10 / 43 | 0 |
| Try every router | As in 0.4.0, with a limit near 6,000 | 5,700 | 9,110 / 12,583 | 15,598 / 18,350 | Not recorded |

Clients that try every router queue in their own connections, and took about 5 s to work that off. The aim was 3 s.

One audited run, at `1d5bece5` on 11 crowded cores, offered 18,000 a second for 30 s, from clients that try every router. Those cores had refused some orders at 7,000 while still cold.
It took about 7,400 a second, with no election and a clean audit, and acknowledgements were normal 2 s afterwards. Its best rate was not measured.

Another, at `8a4c8c40` on 14 cores, went from 8,000 a second to 24,000 for 30 s, and then to 6,000. It took about half, with no election and a clean audit. From 5 s afterwards the p99 was 25 ms. The seconds before that were not timed apart.

A third, at `74543c60` on 12 cores with seed 5401, took 10,000 a second for 5 s with none refused. It was then offered 20,000 for 30 s, and took 10,059 a second, with a clean audit. From 1 s afterwards none was refused, and the p99 to an acknowledgement was under 30 ms.
But it had one election, about a second into the flood, when a leader missed its heartbeats. The same router won it.

## Still open

**`ten-desks` collapsed.** One run at `b7364830` on 32 AMD EPYC cores, with seed 4310 and 38 timed seconds, refused 117,785 of 358,390 orders. It had no election, and failed its audit with 72,447 `late-final` and 54 `not-final`.
The host withheld about one core on average. Orders were still ending 30 s after the traffic, at a median of over 30 s after they were due.

[Storms of moving traders](storms-of-moves.md) has the causes, the fixes and the later runs.

## Cancels

A front refused its 40,001st cancel, a FIX session its 10,001st, and a leader a trader's 20,001st waiting cancel-all. Each is now bounded by waiting. Batches take turns once 1,000 cancels are under way on a thread,
and a FIX session stops reading. A full line of cancel-alls merges those with one selection, and refuses only one that selects no open order. The price is that a FIX message behind 10,000 unanswered cancels waits too.

Beside 60,000 cancels, another trader's longest time with no acknowledgement was 0.2 s, in one run.

## Each call, old and new

About 45 calls over HTTP, FIX and the command line were timed on one router of 0.4.0 and one of this release, side by side on five crowded cores. The full desk had 30,000 contracts, 18,000 traders and 20,000 resting orders.
On the empty desk no call was clearly slower. On the full one that held for traders' HTTP calls. Its operators' and FIX calls met a burst of other work, so they show nothing.

The worst gap was `admin` and `positions` on the command line, at 0.65 to 1.0 s where `book` took 0.4. They ran without the class archive, and now take 0.5 to 0.7 s.
The slowest HTTP call was the desk's positions by trader, at 190 ms. A cancel-all takes 21 ms by design, so that what follows it is dated clearly later.

## Looked at, and left

**The archive.** Its writer takes about 30 µs a parent over three routers, and the check of a new id 5 µs, which is under 2% of the shards' threads. These are single runs of `OrderStoreBenchmark` with 1.5 million orders, in µs for each on one router.

| | Checking an id | Writing | Flushes and compaction |
|---|--:|--:|--:|
| As it is | 2.1 | 6.3 | 4.5 |
| Each batch sorted | 2.1 | 6.2 | 4.2 |
| A table of keys in memory of 4 MB, for smaller bursts | 2.6 | 5.2 | 4.5 |
| Universal compaction for the keys | 1.9 | 5.6 | 4.0 |

None is clear of the noise, and their effect on the p99 was not measured. A filter of our own for new ids would have to cover a week's 140 million keys, and be rebuilt or stored. One that covered only a young archive would help benchmarks and no desk.

**One link for each pair of routers.** With one API thread a router has one link to each replica, and no hand-over between threads, which bounds what sharing could save. At 6,000 a second the API threads took 1.1 to 1.3 cores against 1.4,
and the three routers 5.3 in all against 5.2, in one run each on a crowded machine. So it was not built. Nine routers were not tried.
