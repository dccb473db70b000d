# The ledger's table of orders

## The problem

Four measurements pointed at the same few classes.

- At 4,000 parents a second, G1 paused a router for 37 to 69 ms. Finished orders stayed for 5 s as dozens of objects each, and were copied
  by every young collection. In a prototype, a 24 MB young generation paused for 8 ms with objects, and a 256 MB one for 6 ms with bytes.
- A new leader built its copy of the ledger by indexing every order again.
- With 2,000 amendments a second over 200 quotes, a bystander's p99 was 970 ms. Each amendment copied the order's lists and indexed
  all its keys again.
- A kill switch stopped 30,000 orders in one step, and a bystander's p99 was 333 ms.

## Options

| Option | Verdict |
|---|---|
| ZGC or Shenandoah, and the same objects | In the prototype ZGC cost 20% more CPU, with a p99 of 83 ms against 26. |
| A mutable or flat `Order` | Not built. Applying commands was a tenth of the prototype's CPU, and snapshots, the hash and reads all share orders between threads. |
| The committed ledger adopts the leader's results | The prototype gained nothing by it, and it loses the second check. |
| A copy made in slices while entries go on | Not built. It needs a log of what changed meanwhile, and the next row leaves too little to slice. |
| Finished orders as bytes, indexes as arrays of numbers, slots in pages that are copied on write | Chosen. |
| One table of keys for the shard | Not built. Doubling it would rehash every key in one step, so each trader has their own. |

A hash of a key only suggests an order, whose own keys are then checked. So a collision costs time, and never a wrong answer to a repeat.

## Measured

`LedgerBenchmark`, with 100,000 resting orders, on four cores of a crowded machine. The old side is the same program on release 0.2.0.
A parent has 1.4 children, and is decoded, applied, packed, hashed and evicted.

| | 0.2.0 | Now |
|---|--:|--:|
| A parent | 23 to 34 µs, 17.2 KB | 4.4 to 6.8 µs, 4.2 KB |
| A resting order on the heap | 1,801 bytes | 886 bytes |
| The leader's copy | 133 to 190 ms | 3.5 to 7.5 ms |
| A snapshot, on the shard's thread | 5.5 ms | 0.4 ms |
| An order's first 333 amendments, each; its last 333 | 92 µs; 297 µs | 6.7 µs; 5.1 to 6.9 µs |
| A fill, up to an order's 60,000th | 3.6 µs | 0.9 to 1.9 µs |

The parent's row was timed beside 1,000 resting orders. The aim was 12 µs and 3 KB, and the allocation misses it. The first version
took 6.0 KB. Dropping iterators, lambdas and the timeline's trial steps brought that to 4.2. The rest is the decoded commands and one new
`Order` for each, which only a mutable order would save.

With the leader's own copy and indexes, and a standby's, a resting order took 2.9 KB in the core's test shard. A shard's limit on open orders
went from 200,000 to 400,000, which is 1.2 GB at that size. No cluster has been run at the limit.

## The kill switch

The prototype had the leader stop orders one by one with `StopOrder`. That forgets the rest if the switch is turned off, or the leader
dies, half way. So the walk is in the ledger (`KillSweeps`): a switch records the last order number that it covers, the leader only
says when to take the next slice, and until its turn a covered order takes no child. Old logs must replay as they ran, so a log slices
only after its first `SliceKills`. A loss of history still stops everything in one step: it is rare, and trading has stopped.

## Versions

Each term starts its versions from the cluster's age, so that a restored cluster uses none twice. At one version for each 10 µs, and
about eight versions a parent, a shard would have outrun its age at 12,000 parents a second. It is now one for each microsecond, which is
less than applying a command takes. Versions stay exact in JSON for 285 years, and an order's id is at most one character longer.
