# Two million customers in a shard's positions

## The problem

In 0.6.0 an order's `account` was only a label. Tried as a broker would, under one trader, customer A bought 100 YES, and C "closed" 40 that it had never held. A's own close then got 422.
A trader for each customer was no way out. The desk stops at 200,000 traders and cannot delete one. With 100,000, changing one trader's limit took 250 ms in place of 11, and the statement took 163 s.
Resolving a contract also told no program what it had paid.

Keying positions by `broker/account` gives the right answers. The rest of the work was that five things visited every holder in one turn of the shard's thread: a takeover's copy of the ledger, a snapshot's freeze,
a retirement, freeing a name, and the checks before a retirement or a new symbol.

## Options

Only the chosen ones were built, so the others have no measurements.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where customers' rows live | An immutable B-tree (`NameTree`), by holder and then by contract. A copy is one reference, and a leader's two ledgers share it when a result is adopted. | The traders' hash map, which is copied for each snapshot and has no order for a cursor. Pages that are copied on write, like `OrderSlots`: they need a second index by name, and each ledger keeps its own. `SortedRows`, where each edit copies the list of all blocks. |
| Where traders' rows live | Where they were | The same tree. It would be one mechanism less, but each change of every ordinary order would copy a path. |
| Paying, retiring and forgetting a contract's customers | A `Sweep` in the ledger, with a slice in the desk's own entry and the rest in logged commands. A small contract is done when `admin resolve` returns. | Retiring lazily, on reading. A broker's total would then need running sums for each broker and contract, and a freed name would still need a walk. |
| What a customer has been paid | It follows from the sweep: customers up to its place are at the new results, and the others at the old. A trade adds its own row at whichever applies. | The size and payout last settled, in each position's row. Every row would carry it, and each sweep would rewrite them all. |
| A changed result | Two rows: the old one negated, and the new one | One row with the difference in payout. Then either `cash` is not `size` × `payout`, or sizes do not add up. |
| Where settlements are kept | In the ledger, as pages of bytes, counted with the positions and dropped after `retentionDays` | The archive, as [format 7](format-7.md) had planned. Its copying, repair and rewinding are all by orders' versions. A row is about a tenth of its position, which stays longer anyway. |
| A cursor after a restore | It has a hash of all earlier rows. The same rows made again keep it valid, and other rows get 409. | Numbering rows from the time, as versions are. A restored shard would then pay the same result again under new ids, with no warning. |
| A broker's statement | Stakes and orders are read once each, turned into short notes, and sorted by account in a temporary file | A `Statement` for each account in memory, or one pass over the orders for each range of accounts |
| Checks on all of a contract's customers | The contract's running totals, and its customers' last fill on each venue | A walk in slices, which would make each check asynchronous and could still race with fills |
| A change of role | All shards check, and then all hold the trader's orders and check again | One round that holds. A refusal by one shard would stop a working trader on the others for the life of the edit. |
| A broker in a flood | It counts as the traders' average sender, at most | Counting each customer as a trader. Fresh accounts would then never be refused. |

## Measurements

`CustomersBenchmark 2000000 500000` puts all customers in one ledger, and counts its thread's CPU. This is one run, on JDK 17 with the serial collector.

| | |
|---|---|
| Heap | 456 MB, which the ledger counts as 465 |
| A takeover's copy, and a snapshot's freeze | 13 and 11 ms, each the first call of cold code |
| Encoding the snapshot, on a worker | 2.9 s for 137 MB |
| Paying 500,000 | 501 turns of 2.5 ms. The longest took 52 ms. |
| Retiring them | 4,001 turns of 1.3 ms. The longest took 31 ms. |
| Freeing the name | 2,001 turns of 1.0 ms. The longest took 11 ms. |

On real processes, `crossvenue up --router-heap 6g` ran three routers, three shards and one still, instant venue. One broker bought for two million accounts through `/v1/batch`, a quarter of them in one contract and the rest in 299 others.
The first two million orders took 268 s, and none was refused. The big contract's book ran dry halfway, so 250,500 more were sent. A second trader sent an order about every 11 ms, and timed each acknowledgement.
The machine was a poor clock: 12 cores, shared with builds and simulations, at a load average of 32 to 49.

| The aim | Measured | |
|---|---|---|
| A takeover pauses orders for under 500 ms | The slowest took 165 ms, in one kill. | Met |
| Paying 500,000 holds no order for 50 ms | 8 of 1,167 took longer, and the slowest 109 ms. In a quiet run just before, 1 of 1,367 did. | Not shown |
| Nor does a snapshot | None fell in a timed run. While the accounts were loaded, one router's young collections took 48 ms at the median and up to 165. | Not shown |
| One account's positions in 10 ms | 5.5 ms at the median, and 15.7 at p99 | Met only at the median |
| The statement in a minute | 90 s at first, and 63 and 66 s once each page was fetched while the last was added | Missed |

The statement's sums matched what had been bought in every run. What the overlap gains by itself is not known: a run without it and without the second trader had read all stakes in 12 s and all orders in 25 s more, so the machine's load matters as much.
Samples of the stacks showed the orders' share in RocksDB's `get`, one for each order of the broker.
That `get` asked whether a correction had replaced the order. One look ahead now answers for all the orders up to the next one that has been.

The cluster was then built again, with one order for each account, and measured on 12 cores that were set aside for timing. So what the look ahead gains by itself is not known. Each row is one run.

| The aim | Measured | |
|---|---|---|
| The statement in a minute | 49.9 s for 2,000,000 rows | Met |
| One account's positions in 10 ms | 4.4 ms at the median, 8.4 at p99, and 51 for the slowest of 1,000 | Met at p99 |
| Paying 500,000 holds no order for 50 ms | 2 of 5,072 took longer, and the slowest 61 ms. For a changed result, 5 of 5,379 and 93 ms. | Missed |
| Nor does a snapshot | In 80 s with all nine replicas' snapshots, 12 of 44,152 took longer, and the slowest 71 ms. In 75 s with none, the slowest took 20 ms. | Missed |

The changed result's five were one stall, at about the start of the sweep, when no router was collecting garbage.

### What holds orders up

The cluster was built a third time, at c3c9a6ec on JDK 17, with a venue whose books refill. The other trader sent 400 orders a second to 30 contracts through all three routers, without waiting for answers.
Nobody read the settlements, and no audit was run. The 12 cores were mostly idle when the run began, but simulations ran on the machine's other cores, and all shared one disk. A sampling profiler was on for all but the last row.

| Span | Orders | p99, in ms | Slowest | Over 50 ms |
|---|--:|--:|--:|--:|
| No resolve or snapshot, 8 s before and 25 s after | 3,202 and 9,999 | 7.2 and 5.3 | 12 and 12 | 0 |
| Paying 500,000 | 5,112 | 11 | 54 | 2 |
| A changed result | 5,088 | 9.7 | 38 | 0 |
| Another changed result | 5,149 | 37 | 88 | 36 |
| 85 s with all nine replicas' snapshots | 34,192 | 9.9 | 199 | 82 |

**Both aims were still missed.** There were three kinds of stall.

- **The first result runs cold code.** The leader's thread spent about 30 ms on the desk's change and its first slice, and then each follower spent 15 to 25 ms on the same. The samples show classes being loaded, lambdas being linked and the slice itself, and no walk or copy of all holders.
- **Mixed collections made the 88 ms.** One router cleared the garbage of the two million orders in eight pauses, which grew from 24 to 81 ms. G1 takes at least an eighth of the chosen old regions in each, whatever its goal. A sweep's allocation probably only brings them sooner.
- **The 199 ms was one stall of all three shards,** about 2 s before a snapshot of 128 MB was saved. No router was at a safepoint, and outside that stall the slowest order took 30 ms. So the guess that it was the collector was wrong. The shared disk is the likely cause, but that was not shown.

One other design was tried: slices of 250 in place of 1,000, with 2 ms between them in place of 10. It is the commit "Sweep customers in slices of 250, with 2 ms between them", which the next one reverts.

| | Slices of 1,000 | Slices of 250 |
|---|---|---|
| The longest turn of a cold resolve, in three alternate runs of `CustomersBenchmark 20000 5000` | 44, 46 and 43 ms | 30, 31 and 30 ms |
| The slowest order during each of three results, on real processes | 54, 38 and 88 ms | 29, 10 and 34 ms |

The second row is no fair comparison. A mistake in the loading script left that cluster with a third of the accounts and holders, and the script kept repeating refused orders. It also ran without the profiler, and with `-XX:G1MixedGCCountTarget=32`. It had no mixed collection, so what that option gains is not known.
Later in that run, with no sweep or snapshot but a busy machine, an order took 119 ms just as a separate program's sync of the same disk took 85.

The smaller slice was not kept. It does nothing for the two longer stalls, and it makes four times as many log entries, each of which waits for its commit. How much longer a sweep then takes was not measured.

### Each stall, traced and treated

`lab/drills/customers.py` now builds this cluster and times the other trader's 400 orders a second. Nobody reads the settlements, and no audit is run. Each column is one run, on JDK 17 with heaps of 6 GB and one disk.
The Xeon cores were set aside for timing, but builds and simulations kept that machine's other cores and its disk busy. The EPYC host withheld 1 s of CPU.

| The slowest order, in ms, and how many took over 50 | 12 Xeon cores, as it was | 32 quiet EPYC cores, with 32 mixed collections | 12 Xeon cores, with those and the rehearsal | The same cluster, restarted |
|---|--:|--:|--:|--:|
| Nothing else | | 10; 0 | | 80; 57, while it was cold |
| The process's first result | 74; 24 | 51; 1 | Spoiled | **19; 0** |
| Changed results | | 14 and 30; 0 | One spoiled, and 51; 1 | |
| Three snapshots of the largest shard, beside 3,000 of the broker's orders a second | | 43; 0 | | 55; 4 |
| Killing a leader | | 62 | | 144 |

The snapshots had 119 MiB on EPYC and 141 MiB on Xeon. In the spoiled spans the drill itself was seconds late, because it had repeated orders that the loading's flood had dismissed. Its trader now rests during the loading.

**Cold code.** The log of loaded classes shows about twenty lambdas being linked at a router's first result. The first slice is then interpreted. In both runs without the rehearsal, the slowest order came in the result's first 30 ms.
The rehearsal now ends with a broker whose 40 customers are paid by ten results, and the first result's slowest order took 19 ms. That run had no long collection in that span, so the gain is the rehearsal's own. A router that has had no spare time to finish its rehearsal is as cold as before.

**Mixed collections.** With G1's target of eight, they took 43 to 66 ms after the first two, and one router's six pauses made most of the 24 slow orders. With `-XX:G1MixedGCCountTarget=32` they took 18 to 47 ms on Xeon once the loading was over, and up to 86 while it filled the cores. On EPYC the last twenty of each router took 11 to 29 ms.
The price is that garbage stays four times as long, which a heap of 2 GB with a large book may not have room for. That was not measured, so **only a heap of 4 GB or more gets the option.** The peak and the big night run as before.

**Snapshots.** The guess that a large file was synced at once was wrong: it has always been written and synced in pieces of 512 KiB. On EPYC no order took 30 ms around any of the three, and the 43 came 25 s before the first.
On Xeon, orders of 55 and 48 ms were due within 20 ms of two of the three saves. That is when the old snapshot and 128 MiB of log are deleted, on a file system that is mounted with `discard`. A collection of 39 ms made another of 50.
A small program synced a file every millisecond beside each kind of work on 128 MiB, three times:

| Its longest sync, in ms | Idle | Writing in pieces | Deleting at once | Cutting off 1 MiB at a time |
|---|--:|--:|--:|--:|
| Xeon | 7 to 9 | 6 to 9 | 14 to 34 | 5 to 10 |
| EPYC | 0, 0 and 23 | 0 | 10 to 16 | 0 |

So the second design is the commit "Free an old snapshot and its log in pieces". Its one run on a cluster was stopped by a time limit after two snapshots, and left no timings.
It cuts data files short, so the next commit reverts it until its gain has been shown. That is the next thing to measure. The 199 ms did not come again, and its cause is still unproved.

| The aim | Quiet EPYC cores | A busy Xeon machine |
|---|---|---|
| A takeover pauses orders for under 500 ms | 62: met | 144: met |
| Paying 500,000 holds no order for 50 ms | 14 and 30 when warm. The first took 51 before the rehearsal, and has not been timed there since. | 19 for the first: met. 51 beside a mixed collection: **missed** by one order of 4,811. |
| Nor does a snapshot | 43: met | 55: **missed** by 4 orders of 10,780 |

One more run on quiet EPYC cores was started, on `fb85f358`. The drill stopped before its first order, because our set-up had failed to install `aiohttp`. So the final code has no timings there.

## What it costs elsewhere

- A customer's retired total goes into its broker's. One account's is known only until the names are freed.
- A [pick](desk-does-not-fork.md) can put back customers' freed positions [up to the bound on all such rows](bugs/settlements-of-a-dropped-copy.md). Past that the shard says that its positions are in doubt.
- A pick, and a shard that hears of a contract's result, retirement and freed name all at once, finish their sweeps in one turn. Both follow only a restore.
- A sum of the desk's positions by trader still reads every position, on a worker.
- Each of a broker's open orders has an entry in `OpenOrdersOfCustomers`, so that the first close after a takeover visits only its own customer's orders in that contract.
- A broker has ten times the desk's message rate. With none, as at first, a broker's runaway program had no bound until an operator gave it one.
- `OrderCostsTest` passed with its budgets unchanged. A trader's fill gains one look-up of its contract's results.

## Checks

[A first test as a broker](bugs/brokers-first-test.md) lists what it found.

`CustomersTest` gives each of 3,000 customers a twin who is an ordinary trader. Results change, fills are busted, and the ledger is restored or copied in the middle of sweeps. Each pair must end with the same settlements, totals and statement.
Its first version failed by itself: its span began in the very microsecond of one twin's trade.

The campaign makes every trader a broker in a fifth of its seeds. The audit now adds up each position's settlements in every simulated run. Seeds 710001 to 710036, all with 200 accounts, were clean.
