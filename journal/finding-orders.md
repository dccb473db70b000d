# Finding orders, and the execution report

**Problem.** In a trial of 0.4.0, a trader placed and cancelled 1,200 orders, and no operator's list showed any. A search by any mix of six fields must give a page in 200 ms among ten million orders, and cost each new order almost nothing.

## The search

The losers were not built.

| Option | Why not |
|---|---|
| Read the orders themselves | 1,000 take 0.9 ms, so ten million would take 9 s. |
| An index for each field | Each order needs several more rows, and a mix of fields needs a join. |
| A Bloom filter for each run of stored orders | A trader and a contract that are both in every run, but never together, defeat it. Runs are also in the order of finishing, and a list is in the order of entry, so one long-lived order in each run makes a page read them all. |
| Twelve bytes of hashes for each order, in rows of 1,024 numbers | Chosen (`OrderSieve`). The worst search reads 120 MB, any mix of fields costs the same, and a search can stop at any row with an exact cursor. |

`OrderStoreBenchmark` gave these times for the store alone, from the page cache, on two cores of a busy machine. Each is the median and the worst of 50 searches in one run.

| Search | 10,000 orders | 10,000,000 orders |
|---|--:|--:|
| 100 of a contract | 0.5 and 7 ms | 7 and 23 ms |
| A trader and a contract, which usually reads every row | 0.3 and 0.4 ms | 116 and 140 ms |
| A `clientOrderId` alone, which always does | 0.2 and 0.4 ms | 102 and 140 ms |

Storing 500,000 orders took 6.2 and 5.1 µs of CPU for each without the sieve, and 5.2 and 6.0 µs with it, so its cost is within that noise. It allocates about 90 bytes more for each, beside 890.

An earlier release's archive gets its rows in the background. Doing that at the start would have kept a large router down for minutes.

### What a search costs traders

One router, which therefore both led and searched, kept ten million orders that had ended with no child. It took `desk-peak`'s traffic, and shared twelve cores with the venues and the load.
After a warm-up of 18 s, windows of 6 s had no searcher, one and eight in turn, three times. Each searcher asked again at once, and two thirds of the searches read every row. One more trader listed ten of its own orders about 45 times a second.

Searches first shared a thread with traders' lists and the catch-ups of their streams, so those waited for a step of every search. Searches and reports now have their own (`4cd97fe4`).
Each half of the table is one run, which was not audited. Times are the median and the p99 in ms.

| Thread | Searchers | To acknowledgement | `ioc` to done | A trader's list | A search by `clientOrderId` |
|---|--:|--:|--:|--:|--:|
| Shared | 0 | 1.4 and 3.9 | 16.8 and 69 | 2.0 and 4.5 | |
| Shared | 1 | 1.4 and 7.7 | 17.1 and 77 | 3.1 and 8.4 | 106 and 121 |
| Shared | 8 | 1.4 and 6.8 | 17.0 and 82 | 15.1 and 25.8 | 606 and 845 |
| Own | 0 | 1.5 and 4.8 | 16.8 and 80 | 2.0 and 4.5 | |
| Own | 1 | 1.9 and 9.1 | 18.8 and 81 | 2.3 and 10.8 | 112 and 137 |
| Own | 8 | 1.7 and 9.1 | 18.0 and 77 | 2.2 and 7.9 | 625 and 766 |

A lone searcher's slowest page took 156 ms. Searchers share one thread, so eight of the worst searches at once miss the 200 ms.

**Searching is not quite free.** Without a pause, it adds 3 to 4 ms to the acknowledgement's p99. The p99 to done is within its noise, since windows with no searcher gave 64 to 86 ms.
The medians rose by up to 0.4 and 2 ms with the own thread and hardly at all with the shared one. One run of each cannot tell whether the thread is the cause.
The cost was not traced. The first suspect is garbage, since the worst search copies its 120 MB of rows onto the heap. Reading them into one buffer has not been tried.

### Summaries of the rows

Eight searchers missed the 200 ms because each read all 120 MB. Searches now leave a Bloom filter of 4 KB in memory for each 1,024 orders that they read (`SieveSummaries`), and later ones skip what it rules out.
It holds each order's id, trader, contract, account and status, and the pair of trader and contract, whose lack defeated the Bloom filter above. A router keeps at most 50 MB of them, for its newest twelve million orders.

| Option | Why not |
|---|---|
| More threads for searches | Not built. It would take that much more CPU from traders. |
| Store the summaries | Not built. Every order would pay on every replica, although most desks seldom search. |

The test was as above, but with three windows of 4 s each, and one trader who sent 300 orders a second. Each half is one run. The second had other work on its cores, as its line with no searcher shows.

| Summaries | Searchers | To acknowledgement | A search by `clientOrderId` | By trader and contract | Pages a second |
|---|--:|--:|--:|--:|--:|
| No | 0 | 2.1 and 5.1 | | | |
| No | 1 | 2.2 and 8.1 | 105 and 126 | 112 and 147 | 14 |
| No | 8 | 2.3 and 9.0 | 559 and 677 | 574 and 664 | 23 |
| Yes | 0 | 3.4 and 9.9 | | | |
| Yes | 1 | 4.2 and 12.5 | 9 and 25 | 7 and 20 | 103 |
| Yes | 8 | 4.6 and 18.3 | 34 and 142 | 33 and 55 | 225 |

**The first searches after a start pay for it.** They took 380, 205, 134 and 122 ms, against 187, 126, 106 and 101. Searchers who never pause still slow traders, and now get ten times the pages for that.

## The report

Sums kept at the time of writing would answer at once. But every order would pay for them, and with thousands of contracts a row for each minute and contract is hardly smaller than the orders.
So the first version read the orders, on the replica, and only sums crossed the network. Ten million took 48 s. Reading skips the stretches of 2,048 orders that are outside its span.

An order can finish or be corrected between two slices. So the last slice takes a picture of memory, and each version counts from exactly one side of the point to which that picture had evicted. A corrected version counts as its difference from the one before.

### Stored sums

Each replica now adds up every 32,000 stored orders in the background (`ExecutionSums`). The other options were not built.

| Option | Why not |
|---|---|
| Sums by venue for each stretch of 2,048 | Reports by trader and by contract would stay slow. |
| Keep the sums of the last report | The first report after each start would still take 48 s. |
| Use a run's sums only if the span covers all of it | One long-lived order in each run would make a report read them all. So a run also keeps its orders' times of entry, and a report reads just the few on one side of its span's end. |

Corrected versions stay out of the sums, because what one adds depends on whether the version before it is still kept. `ExecutionSumsTest` compares random spans with a plain tally.

`OrderStoreBenchmark` gave these times for ten million orders of 1,800 traders in 1,000 contracts, on two cores of a busy machine. They cover the store and the merging, but no network. Each is the median and the worst of five.

| By | All orders | A random half |
|---|--:|--:|
| Venue, with no sums (one run) | 48.4 s | |
| Venue | 0.21 and 0.56 s | 0.11 and 0.34 s |
| Trader | 1.34 and 1.53 s | 0.64 and 0.77 s |
| Contract | 0.62 and 0.64 s | 0.47 and 0.57 s |

**The price** is 8.6 µs of CPU and 19 KB of garbage for each order on each replica, beside the 6.7 µs of storing it. So a shard sums under 5,000 orders a second, and a busier one catches up later.
It [lowered a cluster's top rate](cold-on-few-cores.md#the-archives-writers), and was then made cheaper and slower.
