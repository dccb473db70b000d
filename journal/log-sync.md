# Syncing the log

## The problem
One synced commit is the floor under every order. The shard's loop also reads feeds and venue replies, so time that it
spends in `fdatasync` is taken from them.

## Method
`CommitProbe`: three replicas in one JVM, loopback, 300-byte entries, open loop, 4 s of warm-up and 5 s measured, from
when an entry was due until the leader applied it. JDK 17, 32 AMD EPYC cores, ext4 on one virtual disk. The variants
alternated, three runs each. **Other work kept the machine's load average between 40 and 65**, so the medians can be
compared and the tails mostly show the scheduler. One earlier run at a load of 15 gave 0.45 / 1.07 ms at 3,000/s.

## On the loop, or on a worker
Both variants are the same code with a different executor. Both send to the followers before syncing.

| Entries/s | Added to each sync | Worker, p50 ms | Loop, p50 ms | Worker, p99 ms | Loop, p99 ms |
|--:|--:|---|---|---|---|
| 3,000 | 0 | 0.48, 0.65, 0.63 | 0.48, 0.76, 0.59 | 1.7, 9.3, 4.1 | 1.7, 11, 6.1 |
| 10,000 | 0 | 0.57, 0.74, 0.58 | 0.68, 1.03, 0.81 | 3.3, 11, 4.6 | 4.1, 22, 7.9 |
| 3,000 | 2 ms | 4.4, 5.3, 4.4 | 7.7, 7.2, 6.4 | 9.5, 13, 8.5 | 19, 16, 14 |
| 10,000 | 2 ms | 5.0, 4.9, 4.9 | 6.9, 6.2, 7.0 | 50, 25, 17 | 16, 12, 20 |

We expected the loop to win on a fast disk, since it saves two thread hops. It only tied, at the lowest rate. A bare sync
took 0.2 ms, so the loop was blocked for over half of each second even at 3,000/s, and answers waited behind it. The
worker's p99 was worse in two runs of the last row; we did not find out why. We chose the worker. It also lets two
followers commit without a slow leader's disk, and keeps heartbeats and reads going behind a slow one.

## What went wrong
- At first each flush queued its own task on the worker, and each task reported only its own position, though it had
  synced everything waiting. Behind a slow disk the leader fell ever further behind its own log. Fast disks hid it. A
  simulated test with 450 ms syncs committed about one entry a second. Now at most one task is queued, and it reports all that it took.
- The first on-loop variant queued syncs as ordinary tasks, which starved Netty's socket reads: p50 was 259 to 606 ms.
  That said nothing about the design, so the table uses one that lets the loop read between syncs.

## One sync for all shards
The same 8,000 entries/s, split over more groups that share the disk, each with its own log and worker:

| Shards | p50 ms | Mean sync, ms | Syncs/s for each router |
|--:|---|--:|--:|
| 1 | 0.82, 0.63, 0.62 | 0.25 | 2,900 |
| 4 | 0.74, 0.75, 0.78 | 0.38 | 6,200 |
| 8 | 0.83, 0.77, 0.80 | 0.50 | 6,700 |

The first row is about the best that a shared log could do, so it would save 0.1 to 0.2 ms at eight shards, of an order's
tens of milliseconds. It would also tie the shards' recovery and deletion together. We did not build it. It would pay on a
volume capped at a few thousand operations a second, where these sync rates would hit the cap.

## Snapshots
They are encoded and written on a second worker, and synced in pieces of 512 KiB so that the log never waits behind tens
of megabytes. Each replica takes them at a different interval, so their disks are seldom busy together. With three
processes, 10,000 entries/s of 500 bytes and a snapshot about every 5 s, on the same loaded machine:

| Snapshot | Time | p50 / p99 / max, ms | Data folder at the end | Largest live heap |
|---|--:|---|--:|--:|
| empty | 40 s | 0.59 / 4.2 / 83 | 33 MB | 51 MB |
| 30 MB | 40 s | 0.55 / 3.7 / 58 | 61 MB | 91 MB |
| 30 MB | 120 s | 0.57 / 3.3 / 55 | 77 MB | 50 MB |

The leader used 0.6 to 0.7 of a core and each follower 0.4 to 0.5. Idle, each process used under 2% of one.

## Telling followers of commits
Followers serve streams, so each commit is now sent on at once, in a message that gets no answer. `CommitProbe` on four cores, one run each, in µs of CPU an entry:

| | Leader's loop | A follower's | Each log's worker |
|---|--:|--:|--:|
| 1,500 entries/s of 400 bytes, without the message | 122 | 73 | 92 |
| With it | 154 | 90 | 86 |
| 500 entries/s of 16 KB, with it, as at 20,000 parents a second | 271 | 164 | 170 |

The last row is about 30 µs a parent over three routers. Entries forty times as large cost twice as much, so the cost is mostly in wake-ups and
system calls, and batching is what lowers it. We left the copies alone. Holding the message for a millisecond, in the hope of an entry to carry it, was not built:
it would save some 3% of a core, and add that millisecond to most traders' news.
