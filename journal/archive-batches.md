# The archive at 20,000 orders a second

## The problem

Each finished order cost five rows, and a read and a rewrite of its holding: 46 µs of CPU and 7.5 KB of garbage on each of three
routers. The budget was 20 µs and 2 KB for all three. In a prototype of the whole order path, an append-only file with its indexes in
memory cost 5 µs a parent where RocksDB's threads cost about 80. It had no recovery, retention or lists, so we kept RocksDB.

Figures are single runs of `OrderStoreBenchmark` with 3 million orders, in batches of 333, from 1,800 traders on 1,000 contracts
with a skew of 0.5. They ran on four cores of a crowded 32-core machine, where identical work varied by 30%.

## What we built

- Orders share rows of 4 KB. Each key still has its own row, written with its order, since a missed key is a second trade.
- A batch of 50 ms holds about one order for each trader, so indexing once a batch would have saved little. Indexes wait in arrays for
  32,000 orders or 5 s, and go out as sorted runs. They follow from the orders, so an opening rebuilds the rest.
- Even then most orders are alone in their pair of trader and contract. So a holding is a RocksDB counter, added to without a read.
- Retention moves a mark, and a sweep in key order deletes the rows behind it. It reads no order.
- An order that fits no run, because it rested for long or was corrected, gets the rows of format 1. So those rows are still valid,
  and the upgrade is one write. We did not try rewriting a week of 140 million orders, which a start could not wait for.

| For each order, on one router | Format 1 | Format 2 | And binary orders |
|---|--:|--:|--:|
| The writer, µs | 34.7 | 7.0 | 7.1 |
| Flushes and compaction, µs | 11.0 | 6.4 | 5.2 |
| Garbage, bytes | 7,563 | 1,310 | 973 |
| Written, bytes | 1,343 | 1,182 | 796 |
| Removing it, with compaction, µs | 56 | | 5.3 |
| Checking a new id, on the leader, µs | 4.2 | 2.3 | 2.1 |
| By number, p50, µs | 38 | 65 | 55 |
| A holding, p50, µs | 10 | 37 | 48 |
| 100 of a trader, p50, ms | 2.2 | 2.5 | 2.4 |
| 1,000 for an export, p50, ms | 6.3 | 8.6 | 1.3 |
| Opening after a kill at full speed, s | 2.4, and 0.6 in another run | 1.8 | 1.7 |

Over three routers that is 39 µs and 3 KB, from 141 and 23. **The budget is missed by half.** Format 1's figure includes encoding the order, which
has moved to the ledger. A holding is read four times more slowly, because each level may hold a part of it.

Opening is no quicker. It depends on how full the write-ahead log is. With that empty it took 0.78 s against 0.57, since up to 32,000 orders
are decoded again.

A store of format 1 with 3 million orders opened in 0.6 s. For its first few hundred writes an order cost 28 µs, while the
store looked for holdings that a copy had left ahead of their orders.

## What did not reach the budget

| Tried | Writer, flushes and compaction, µs | |
|---|--:|---|
| As built, 4 million orders | 14.4 | 0.56% false positives |
| Universal compaction | 13.5 | 0.86% false positives, each a trip to another thread |
| No compression above the last level | 13.4 | Within the noise, and more written |
| A write-ahead log of 32 MB | 14.7 | Compaction rose from 3.6 to 5.6, and opening was no quicker |
| No holdings at all, against 13.3 with them | 10.9 | The most that a cleverer form of holdings could save |

The largest item in the profile is the skip list that takes the keys. Reaching 7 µs needs a store with no row for each key.

## Does the archive hold up the log?

`SharedDiskBenchmark` syncs a preallocated file every millisecond, while three archives take 20,000 orders a second and rest, by turns.
The disk is virtual, ext4 with no journal and with `discard`, and other work shared it.

| p99 / p99.9 of a sync, ms | Archives resting | Working |
|---|--:|--:|
| As built | 0.61 / 2.4 and 0.83 / 19 | 0.94 / 5.2 and 2.2 / 22 |
| Old files deleted a mebibyte at a time | 0.65 / 2.1 | 1.3 / 6.1 |
| The archive synced every 100 ms | 4.0 / 7.3 | 5.4 / 28 |
| Both | 0.59 / 3.4 | 0.83 / 9.0 |

The median did not move. Under `strace`, 66 of the 695 syncs that took over 1.5 ms overlapped a sync, a write-out or a deletion by an
archive. Deleting a write-ahead log took 15 ms, and three of six deletions met a sync of 5 to 11 ms. So the archive adds 0.2 to
1.4 ms to the p99 at thirty times the peak. Neither remedy clearly helped, and we kept neither. A file system with a journal was not measured.

## Two readers

Under a position limit every submit reads its holding, and waited behind lists of 2 ms each. Submits, amendments and cancels now have a
thread to themselves, on which they keep their order.
