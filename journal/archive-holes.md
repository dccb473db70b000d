# Holes in the archive

## The problem

An archive's position says that every order before it is stored. If one is missing, a repeat of its submit trades again.
We had trusted RocksDB's point-in-time recovery to leave a prefix. Edited copies of real files showed that it does not
always. `DamagedFilesTest` keeps those edits.

| Edit | What RocksDB 11.8 does | What notices now |
|---|---|---|
| The old log loses whole writes at its end, and the new log survives | Replays the new log. | `track_and_verify_wals` ends the replay there. |
| Zeros from the start of a write to the end of its 32 KiB block | Passes over them, if a write starts the next block. | `WriteChain` |
| The manifest is cut short | Takes it for an older one, creates the families that it no longer names, and replays today's logs. | `WriteChain` and `Landmark` |
| A bit flips in the newest log | Ends the replay there, which drops synced orders. | The position is honest. The ledger shows the gap, and the replica is not ready. |

## Options

- **`track_and_verify_wals` alone.** It compares each log with the size and last write that its successor recorded. It says
  nothing about the inside of a log or about the manifest, and RocksDB's header calls it experimental. We keep it because
  it turns a power cut at a log switch into a shorter prefix, where our own check could only call the store damaged.
- **`AbsoluteConsistency` recovery.** Every torn tail would then be damage, so a lone router would not survive a power cut.
- **Read every row at opening.** A week is 140 million orders.
- **A chain of writes** (chosen). Each write puts a numbered row and deletes its predecessor's, so a lost write leaves a row
  behind, and one short scan finds it. It adds four small changes to a write, of which there are about 20 a second.

## What failed

The first chain had no fixed first row. Random edits found a manifest cut so short that the chain's early rows went with
the orders: the store opened with orders 101 to 300. With a first row the same test still failed, because the families are
listed one by one, and a cut can forget only the last. So the keys' family has a chain too. The orders' family cannot: a row
outside its key order would make all its files overlap, and they would be rewritten where now they are only moved. The newest
order at each opening stands in, as a landmark.

With 150 rounds, each a cut, a zeroed page and a flipped bit in every file, no copy opened with a hole.

```sh
mvn -pl router -am test -Dtest=DamagedFilesTest -Drounds=150 -Dseed=1
```

## What is not covered

- The chain starts when this release first opens an archive. A hole that 0.1.0 had already let in stays unseen.
- Opening does not read the sorted files' blocks. Damage there is found by the read that meets it, which stops the router.

## The cost

Families now flush together, which makes more and smaller files. `OrderStoreBenchmark fill` wrote 2 million orders, twice
with each release, alternately, on a busy 32-core machine. The new figures include this release's other changes to an
order's row. A whole day's orders have not been measured again.

| | 0.1.0 | Now |
|---|--:|--:|
| CPU for each order, with compaction | 32.3, 31.7 µs | 35.7, 37.2 µs |
| Bytes written | 2.25 GB | 2.56 GB |
| Sorted files | 28, 29 | 52, 52 |

## A kill during the first start

RocksDB writes `CURRENT` before its first log, and with logs tracked it calls a store without one corrupt. Of 30 kills in the
first 15 ms of creating a store, 15 left it so. Treating that state as new would also excuse a store whose logs were deleted. So a
new store is made as `archive.new` and renamed. After that, 60 of 60 killed stores opened, 41 of them from an unfinished draft.
