# Where finished orders go

[archive-batches.md](archive-batches.md) has the later change to the rows, and to the reading threads.

## The problem

A desk finishes 20 million orders a day and keeps them for seven. They cannot stay in the ledger: memory and snapshots
would grow all week. But a trader may repeat a submit at any time, so every new submit must be checked against all 140
million, on the path that we most want to be short, and one missing order means a second trade.

All figures are from `OrderStoreBenchmark` or a variant of it, on a shared 32-core AMD EPYC virtual machine with JDK 17. Its
load average ran from 7 to 70, so counts and bytes can be trusted more than times. Each is one run unless two are given.
The orders are synthetic: 502 bytes encoded, against a mean of 688 for 43,663 orders from a real run. Client ids are random,
which is the worst case for their index.

## What we built

RocksDB on each replica, fed from the committed ledger, with three column families: orders by version, client ids with Bloom
filters, and the other indexes with the holdings. Orders finish in version order, so the large values are appended and never
need merging. One batch carries orders, indexes, holdings and the position, so a store is always a prefix of history, and
"what is missing" is one number.

At 20 million orders:

| | First start after the load | Second |
|---|--:|--:|
| Open | 553 ms | 401 ms |
| `mayHold` of a new id, p50 / p99 | 2.2 / 4.3 µs | 1.5 / 2.9 µs |
| False positives in 500,000 | 6,471 | 1,814 |
| By client id, p50 / p99 | 36 / 205 µs | 46 / 236 µs |
| 100 of a trader, p50 / p99 | 1.9 / 3.8 ms | 2.1 / 4.5 ms |
| 1,000 for an export, p50 / p99 | 6.6 / 8.9 ms | 5.6 / 11.9 ms |
| A 1 MiB page for a peer, p50 / p99 | 1.6 / 3.5 ms | 1.4 / 3.9 ms |

Writing cost 18.8 µs an order over the first 2 million and 25.6 µs over the last. With compaction it was 38 µs of CPU, or
2.5% of a core at the peak, and 29.4 GB were written for 5.8 GB kept. Resident memory went from 453 MB to 480 MB, with a
high of 491.

## Options that we measured

Both runs wrote 6 million orders while keeping about the last 2 million. The second changed both settings at once, one of
which decides the false positives and the other the bytes.

| | Chosen: 14 filter bits, drop whole files | 10 bits, range tombstones |
|---|--:|--:|
| False positives in 500,000 | 2,564 (0.5%) | 9,288 (1.9%) |
| Bytes written | 8.1 GB | 9.4 GB |
| On disk at the end | 637 MB | 735 MB |

**Filter bits.** The usual 10 bits give about 1% for each file consulted, and a lookup consults several. A false positive
sends a submit to another thread and back, so at 1.9% it would land in the p99. Four more bits cost 70 MB over a week.

**Removing old orders.** We expected tombstones to be ruinous, because a new file that holds one overlaps old files. They
cost 17% more writing. That guess was wrong in size, but dropping files is no more code, so it stayed.

## Options that we reasoned about, and did not build

- **Retention by the orders' timestamps.** One leader with a clock a week behind, or one replica a week ahead, would remove
  fresh orders and let their repeats trade. The store counts its own running time instead. The price is that a router which
  is stopped overnight keeps orders for longer.
- **Copying RocksDB's files to a new replica.** It would be faster than pages, but an old disk would have to copy everything,
  and the simulator could not run it. With pages, the simulator runs the same indexing, copying and retention code, over a
  journal on its virtual disk.
- **A consistent snapshot of the holdings** for a replica whose missing orders have already been removed everywhere. It needs
  a long-lived RocksDB snapshot on one peer. Instead each holding carries the version of its last order, and the newer one
  wins. Pages can then come from any peer at any time, and a crash between two is harmless.
- **Repairing a damaged store.** RocksDB's repair drops what it cannot read, which is exactly the hole that must not exist.
- **Two reading threads,** so that a lookup never waits behind a page of an export. A cancel by client id could then overtake
  its own submit. So while an export runs, a false positive or a submit under a position limit can wait for one page.
- **Low priority for compaction.** We set it, then took it out: those threads take RocksDB's mutex, which `mayHold` sometimes
  needs on the shard's thread.

## Not measured

140 million orders, reads from a cold disk, a long copy's rate, and what the archive's syncs cost the log's.
