# Where a contract's life is kept

**The problem.** Nothing removed a contract, so at 3,000 new ones a day the cap of 200,000 came on day 67. Each edit copied the whole table and scanned every symbol, on a shard's thread.
Positions could not be repaired, and a name that was used again inherited its old market's positions.

## Results and adjustments are in the desk

| Option | For | Against |
|---|---|---|
| The log of the contract's shard | It needs no shard 0, and makes no revisions. | Every search of contracts would have to ask every shard. An adjustment's id could not be unique across shards. |
| An adjustment as a finished order in the archive | Holdings would count it for free. | Its id would be forgotten with retention, so a late repeat would book twice. Lists, streams and `reconcile` would all have to skip it. |
| **The desk** | It already has one order, repeats, dates for held-up changes and repair after a restore. Each shard has it in its own log, beside the fills. | Each report of results is a revision, which [crowds the history](#uploads-and-results-in-the-history). |

Only the last was built. Three things follow from it.

- **Routers now make revisions of their own,** which would have refused operators' edits and broken long uploads. An edit's guard therefore ignores them (`IfNotEditedSince`). Their own guard is the exact version, so a deposed leader's request, or a second copy, saves nothing.
- **A venue's word and an operator's are both kept.** A venue repeats its result at every reconnection, and with one value that would undo a correction.
- **Orders do not wait for shard 0.** They end as soon as a book has a result.

At first, removing a symbol dropped its venue's result unless the shard had seen that listing trade. The evidence reached the log up to two seconds late, so after a failover a true result could be dropped, and the contract traded again.
Logging it sooner would only have narrowed that gap. The router no longer guesses whether a symbol was wrong: a result stays until an operator withdraws it.

Retiring an open contract takes three steps: ask its shard, close it, and ask again. With one question, an order could enter and fill between the answer and the revision.

## An edit costs what it changes

Contracts lie in sorted blocks that versions share (`SortedRows`). The books, the state hash and the check for displaced orders each follow the difference between two versions.
A library's persistent map would not give that difference, and the core has no libraries.

Each figure is one run's median of 31 edits, in milliseconds of the thread's CPU, for `Desk.after` and `Market.follow` with six different symbols to a contract. The machine was heavily loaded, so compare the columns only.

| Contracts | Add 1, 0.4.0 | Add 1, now | Add 500, 0.4.0 | Add 500, now |
|--:|--:|--:|--:|--:|
| 3,000 | 5.6 | 0.3 | 17 | 17 |
| 90,000 | 44 | 0.2 | 50 | 20 |
| 200,000 | 105 | 0.1 | 131 | 21 |

**What failed.** The first index of symbols was one more `SortedRows`. Building it for a whole desk of 200,000 took 2.8 s of wall time, on a shard's thread, against 0.86 s with hashes in buckets (`SymbolIndex`).
The first comparison put the rows of unshared blocks in a hash map, and adding 500 took 47 ms of wall time. Walking both versions in step reads only what differs.

**What it costs.** Building a whole desk of 200,000 takes about 0.65 s, against 0.06 s in 0.4.0, which had no index. Starting from a similar desk was no quicker, since comparing the rows costs as much. It is kept because the comparisons that follow then find the rows shared.
A second measurement of that build gave 0.57 s of CPU cold and 0.33 s warm. It is paid at a start, and when a replica takes a snapshot or a whole desk.
On three routers and five cores of a heavily loaded machine, with 199,000 contracts on three venues, a follower was ready 11 s after a kill and 10 s after losing its disk, and no leader changed.
Replacing 19,900 symbols took 8.6 s, and raised a bystander's p99 acknowledgement from 16 to 106 ms, against a target of 50. With 1 GB of heap in place of 2, which was nearly full, it caused two elections.
In that run, paging through all the contracts took 71 s, since each page sorts them all.
Contracts are now in the order of their names, not of their listing.

**Replacing 20,000.** Three routers with 2 GB each ran on 14 cores, with 199,000 contracts on three venues that did not know their symbols. A bystander sent 100 orders a second, while three uploads each gave new symbols to 20,000 contracts drawn at random.

| | The bystander's p99, in ms | Idle | An upload |
|---|--:|--:|--:|
| Steps of 500 rows | 111, 91, 123 | 12.3 | 3.9 to 4.4 s |
| The three changes below | 52, 48, 55 | 5.5 | 3.0 to 3.3 s |

- An upload now goes in steps of 100 rows. It makes five times as many revisions.
- `MarketMemory` priced every contract with no quote each second, which took a third of the samples on the leader's thread. It now skips them.
- A block whose names have not changed shares them and their index with its last version.

They were timed only together. **The target of 50 ms is still just missed.** What is left is the collector, which pauses each router for 30 to 45 ms during an upload.
A `SymbolIndex` with eight times as many buckets copies less at each step, but gave 60, 51 and 56 ms, and was not kept.

A crowded machine was not the cause. On 12 quiet cores, six such uploads, three seconds apart, gave 50, 47, 58, 119, 72 and 71 ms, and idle 13.
Each router had 1.0 to 1.5 GB in use after a collection. Young pauses took 28 to 45 ms. Once uploads had left enough garbage for mixed collections, those took up to 111 ms.
A follower then held 690 MB in 20 million objects, of which a collection must move whatever shares a region with garbage. These are the largest parts that could go.

- Each of 597,000 books was 13 objects even with no price. Its two stale ladders and two `LastPrice` are now made at first use, which saves 4.8 million objects and 123 MB.
- A router has each contract twice, in its ledger and in its own copy of the desk, and a leader three times. Each copy has an empty map of terms, and its own strings.

Six uploads before the books shrank gave 50, 51, 58, 128, 98 and 54 ms, and idle 5. Six afterwards shared their cores with other work, and gave 76 to 192 ms, and idle 30.
Six more gave 54, 48, 54, 110, 88 and 52 ms, and idle 12. So no gain in time has been shown.

**A year.** With 3,000 contracts listed and resolved each day, retired after 7 days and forgotten after 14, one desk and its books held 94 MB after 30 days and 96 MB after 365. The difference is history, which is bounded.
This was the core alone. `DailyListingsTest` plays the same year on three whole routers, in virtual time, with a position in each contract and edits of 100 rows. It took 26 minutes on a shared core.
The desk had 21,001 contracts and 21,000 retired names at the end of every month.

| Day | Revisions | The stored desk, KB | The leader's snapshot, KB | Heap of the three and their virtual disks, MB | CPU for a follower to start, three times, ms |
|--:|--:|--:|--:|--:|--:|
| 30 | 2,935 | 4,571 | 6,412 | 472 | 639 to 804 |
| 90 | 9,055 | 5,255 | 7,024 | 484 | 491 to 529 |
| 120 | 12,115 | 5,492 | 6,892 | 495 | 660 to 822 |
| 240 | 24,355 | 5,492 | 6,892 | 501 | 583 to 717 |
| 365 | 37,105 | 5,492 | 7,020 | 497 | 518 to 557 |

Nothing grows once the history of edits is full, which here took about 110 days. **So a year is larger than a month by that history:** 0.9 MB of the stored desk. The heap was 5% larger, and start-up no slower.
Other months' snapshots took up to 7,272 KB, and their heaps as little as 412 MB. A bound by age would meet the target exactly, but would give up the record of older edits to save a megabyte.

The first attempt made each day's edits whole, and was stopped after 90 days. An edit of over 500 rows makes every router copy the whole desk, which took a third of that run's time. An upload makes one only for rows that are valid only together.

## Uploads and results in the history

History kept the last 10,000 revisions. An upload of 200,000 rows now makes 2,000. Venues' results are worse: 3,000 contracts on six venues can make 18,000 a day. This is what that cost, by reading each user of the history.

| What relies on it | The cost | Now |
|---|---|---|
| A repeat of an ordinary edit | None. It is refused after 30 s, in which an upload makes about 3,000 revisions. | |
| A held-up kill, which has no age limit, and an edit with `Crossvenue-Seen` | Within a day, either could undo a later change that history had dropped. | The later change is still there. |
| A shard that was away | After 10,000 results it cancelled all its orders, in case it had missed a kill. | It does so only if history has no operator's edit from before it left. |
| `admin history` | It showed less than a day of operators' edits. | It has their last 10,000. |
| A router that falls behind during an upload | After 16 steps, about 250 ms, it copied the whole desk. | It may be 64 behind. |

Behind the last 10,000 revisions, the routers' own are dropped and an upload's steps become one line (`OlderEdits`). Thinning within the same 10,000 lines was the other option. It would have shortened the span in which a fork is noticed, since that needs every revision's hash.

## A name stands for one market

A position is kept under its contract's name, so an edit that may point a held name at another market is refused.
While positions were sums in the archive, a retired name whose sums were not 0 could never return. They are now [in the ledger](positions-in-the-ledger.md), and leave it when the contract retires.
