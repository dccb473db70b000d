# Positions are kept in the ledger

**The problem.** The router could not say what a trader held or had made. It kept one net size for each trader and contract, in the archive, with no venue and no cost.
A position that read as flat was +4,943 on three venues and −4,943 on two.

| Option | For | Against |
|---|---|---|
| More counters in the archive | They cost no memory. | A moving average depends on the order of fills, and the archive sees orders only as they finish. Every closing child would wait for a read of the disk. An answer would join the disk and the ledger, and need one cursor for both. |
| **Rows in the ledger** | The log gives one order of booking. A close, a limit and a cursor read one state. | They cost memory, and make snapshots larger. |

Only the second was built. A row is an array of bytes in its trader's sorted arrays, which are copied at their first change after a reader has seen them.
Payouts are not stored in the rows, because a result can be corrected or withdrawn. They are applied at each read, and for good when the contract retires.

The archive's net sizes are now read only once, to carry an upgraded desk's positions over. At first they were still written, a row for every trader and contract that was never removed.
An order now records that it entered after that (`Order.inPositions`), and adds no row. Telling each archive to stop counting would have needed no new bit, but replicas would have stopped at different orders, and a copy or a rewind between them would then be wrong.
The campaign's clusters are all new, so only the archive's own tests and the folders of earlier releases still exercise those sums.

## What it costs

`PositionsBenchmark` has 5,000 traders among 30,000 contracts, with three trades in each position. These are medians of five, in milliseconds of one thread's CPU, on a crowded machine.

| | Thread | Empty | A million positions |
|---|---|--:|--:|
| One trader's positions | API | 0.07 | 1.3, for 200 |
| Freezing all, for a sum or a snapshot | Shard | 0.02 | 3.5 |
| Copying all, for a new leader | Shard | 0.02 | 10 |
| The sum of one contract | Worker | 0.03 | 11 |
| The sum by trader | Worker | 0.02 | 890 |
| The sums by contract, event and venue | Worker | 0.02 | 1,700 to 1,900 |
| Writing them to a snapshot of 62 MB | Worker | 0.1 | 130 |
| Reading them from it | Shard | 0.1 | 1,700 |

A million take 94 MB of heap. A leader's two ledgers share only the rows that have not changed in its term.

The sums were the worst reads. Each kept its venues' sizes in a `TreeMap`. With arrays, in two alternating pairs of runs, the sum by contract fell from 1,550 and 1,950 ms to 1,090 and 1,160, and that by venue from 1,810 and 2,410 to 1,200 and 1,530.
The sum by trader rose from 590 and 780 to 770 and 880.

Running totals for each contract then made three of the sums quick (`RunningTotals`). These are milliseconds of CPU with a million positions, on two crowded cores, where the same code varied by half between runs.

| | By trader | By contract | By event | By venue | Reading a snapshot |
|---|--:|--:|--:|--:|--:|
| Before, two runs | 1,000, 990 | 1,390, 1,260 | 1,400, 1,280 | 1,770, 2,580 | 2,440, 2,000 |
| Fewer objects for each position, alternating with those | 690, 680 | 1,500, 1,380 | 1,580, 1,130 | 1,660, 1,540 | 1,130, 1,040 |
| Also running totals, one run | 670 | 57 | 37 | 52 | 1,230 |

The first guess, that allocation was the cost, was wrong for the sums by contract and event. They visit each contract's sum at random, so they probably wait for memory.
The totals take 11 MB for 30,000 contracts on six venues, and each fill copies its contract's 400 bytes. A contract with carried size, or one that only some venues have paid out, is still summed from its positions.
A sum by trader needs each position's mark, so it has no totals. No sum runs on the shard's thread.

On an idle cluster of three routers, `GET /v1/positions` took 1.2 ms with no positions and 2.4 ms with 200. The shard's thread spent 0.12 and 0.64 ms on it.

One run of `desk-peak` (seed 44801, without its burst) on 14 cores had 200 reads of positions a second during every other four seconds, eight times. Readers were drawn with the orders' own skew. It ran before the running totals.

| p99, in ms | No readers | With them |
|---|--:|--:|
| To acknowledgement | 7.7 | 7.5 |
| To done, for `ioc` orders | 76.6 | 80.8 |

The windows' own p99 to acknowledgement ran from 4.1 to 16.7 ms without readers, and from 4.8 to 9.1 with them. A read took 4.8 ms at the median and 23 ms at the p99.
Near the end of that run, with about 41,000 positions, each of the desk's sums took 60 to 90 ms. A statement of 71,693 rows for 1,800 traders took 4.1 s.

A second run (seed 44901, on 12 quiet cores that the readers shared) had them during every other two seconds, 24 times. The p99 to done was 87.4 ms without readers and 87.5 with them. To acknowledgement it was 10.8 and 13.2.
Both were worse with readers in two thirds of that run and better in the last, so an effect of a few milliseconds is neither shown nor ruled out.

Six more runs of 39 s on 32 cores had them during every other 1.3 s. The host withheld CPU: its cores waited 180 to 350 s in each run, and 810 s in the first. Every audit was clean. Times are p99s in ms, without and with the readers.

| Seed | Commit | To acknowledgement | To done | A read's median |
|---|---|--:|--:|--:|
| 44020076 | `82c05a04` | 2,256 and 1,228 | 2,509 and 1,580 | 1,209 |
| 44030729 | `a830fa95` | 14.1 and 17.4 | 88 and 100 | 9 |
| 44016150 | `82c05a04` | 32.4 and 38.6 | 115 and 138 | 14 |
| 44005741 | `a830fa95` | 20.6 and 24.9 | 97 and 112 | 14 |
| 44004655 | `82c05a04` | 22.3 and 25.7 | 99 and 119 | 10 |
| 44012996 | `a830fa95` | 19.6 and 24.6 | 103 and 103 | 11 |

**On such a host the readers do move the p99,** by 3 to 6 ms to acknowledgement in all five usable runs, and by up to 23 ms to done. The cause was not traced. A read looks up each row's mark on the shard's thread, which is the first suspect.

## The statement

It works back from the present rows through the kept orders. Its first form changed days that were over: profit was a running total at the present mark, a corrected result moved the whole payout, and retiring a contract blanked its rows.
Now a result keeps the words that it replaced, a withdrawal is one more dated word, a retired row stays out of sight until its name is freed, and profit is what the day realized. That needs the cost at each cut-off.

| Option | Result |
|---|---|
| Run the average backwards | A position that reaches zero forgets its average. |
| Book the kept trades again | It is exact for a position that began within retention. For an older one, bisection finds the first cost that leads to the present one, and the figure is left empty if many do. It reads every kept order, so its time grows with retention and not with the span. |
| Keep each day's opening cost in the row | Rows would grow with every day on which they trade, and the ledger knows neither the cut-off nor the retention. Not built. |
| **Each fill records what was held before it** | The first trade after a cut-off tells the cost at that cut-off, exactly, at any age. The ledger works it out, so the log does not grow. A stored fill onto a position gains two numbers. |

Booking again came first, on the wrong guess that a record in each fill would have to be logged. It remains for a position whose first booking after a cut-off is an adjustment, which lives in the desk and records nothing, and then only for that trader.
It also serves while an earlier release's orders are kept, since that release indexed trades only by their venues' times.

Otherwise a statement reads the open orders, and those that finished since its span's first trade (`StatementReader`). The first form of that counted each order once, and so missed a bust: the archive's older version of an order can come before the corrected one in memory.
As a check, 100 campaign seeds (44200001 on) each ended with a statement of the third quarter of each trader's fills, made both ways. All 4,748 rows of the 380 statements agreed.

Two minutes into that second run of `desk-peak`, a statement of all 336,554 trades took 8.3 s. Two of the last five seconds, with 13,000 trades, took 7.4 and 6.2 s. Each had about 90,000 rows.
So about 6 s does not depend on the trades, probably because each of the 1,800 traders takes three reads in turn. It took two before, so a desk with little history may wait longer than it did. No statement of a whole real day has been timed.
With a million positions and no trades, `PositionsBenchmark` makes all the rows in 5.2 s of CPU on a crowded core, and with no positions in 9 ms.

## The audit

Every run ends by reading each trader's positions, and the audit compares them with the venues' records. A ledger that was altered to drop corrections failed 6 of 20 campaign seeds.

Few seeds had resting closes together with busts. Now 6% have two traders whose resting orders are mostly closes, and bust 10 to 50% of fills up to 3 s later (`CLOSES_AMONG_BUSTS`).
A router that was altered not to withdraw a close after a bust failed 3 of 30 such seeds, and none of the same 30 without the draw. The real router passed all of about 420.
