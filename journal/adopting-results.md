# A leader adopts its own results

## The problem
A leader applied each command twice: [ahead of the log](ledger-ahead.md) as it proposed it, and again, from its bytes, when it committed.
In a profile of `hot-shard`'s rush on real processes, the two ledgers were 23% of the leader's thread.

[An earlier attempt](applying-once.md) judged the second application to cost 4 µs an order, and kept it. That guess was wrong for two reasons.
`LedgerBenchmark` keeps no positions, and it runs with warm caches. In a real router the committed ledger took about 36 µs, and a prototype of adopting took 9.

## Options
| Option | Verdict |
|---|---|
| Apply twice | The simplest, and a second check before a child leaves. In a prototype's real rush: 248 µs an order and 6,492 refused, in one run with an election. |
| **Adopt the results of the four usual commands, and apply the rest** | Chosen. The same prototype, with patched positions too: 211 µs, and none refused. |
| Adopt every command's result | Not built. A result would have to describe all of the ledger, for commands that are rare. |
| A switch between the two | The prototype had one. It would be a second way to run, which no test covers. |
| Followers adopt too | No. A wrong leader's orders would become everyone's, and the hashes would agree. |

Separately, a position's row was encoded whole at each change, though most changes only open or close an order. The open sizes end the row, so they are now rewritten alone.

## What a result holds
`CommandResult` has one version of one order, its stored form if it is final, one position's row with its sums, and the ledger's counters. A submit, a route, a report and a stop usually do no more.

| Case | What happens |
|---|---|
| The log's clock, holds for lost history or an outage, kill sweeps, leases, cancel bars, releases | The four commands only read them. Whatever is kept in the order itself comes with it. |
| The history's pending cancels | The committed ledger updates them for every version, as before. |
| An alert, a quarantine, a venue's first trade, a contract that has retired | The command has no result, and is applied again. |
| The committed ledger's version, eviction point or positions' hash is not the one that the result began from | The command is applied again, which checks it. The prototype halted at a wrong version, and did not look at the other two. |
| A command of the entry is refused | The term ends, and the rest of the entry is applied. The prototype went on adopting results that rested on the refused command. |
| A step-down between proposal and commit | The results end with the term, and the entry is decoded like any other. |
| A throw in the middle of a term | Entries that were already in the log keep their results. Nothing later is proposed. |
| A snapshot | It is taken between entries, and has nothing of the ledger ahead. |
| An entry that is cut into slices | Each slice takes its own results. A version is left unstored only if the same slice replaces it. |

## What was given up
The leader no longer decodes its own entries, or checks them a second time. A fault of the log's format, or a ledger ahead that has gone wrong, now shows on the followers and in the replicas' hashes, after a child may have left.

So every simulated leader has a `SecondLedger`, which decodes and applies each entry. The run fails if the two ledgers differ in what they told their listeners, in the orders and positions that the entry touched, or in any small part.
Comparing all orders and rows after every entry would be quadratic, so that is done after one command for each kilobyte of the ledger, and at least one for each contract.
Only `OrderCostsTest` runs without it, since that counts what a real router allocates.

## Measurements
All were taken before the planner's own savings, on a crowded machine. KB and µs are for each order.

| | Before | Rows patched | And results adopted |
|---|--:|--:|--:|
| Simulated `hot-shard` rush, the leading router's KB | 219.8 | 212.7 | 196.3 |
| The same, a follower's KB | 64.4 | 60.8 | 60.9 |
| The same, the leading router's µs in two warm runs | 882; 1,025 | 935; 1,085 | 988; 1,033 |
| A leader's two ledgers alone, KB | 32.3 | 23.6 | 13.2 |
| The same, median µs of 15 rounds, and their range | 36 (32 to 45) | 29 (24 to 37) | 19 (13 to 23) |

The first two rows are from one run each, without escape analysis, as `OrderCostsTest` counts. With it, warm runs repeated to 0.1%.
The third row shows no gain. It includes the simulated sockets and disks, and a reading of the thread's clock at each turn, and its noise is larger than the saving.
The last two are `LedgerBenchmark`'s orders with positions kept, for 300 traders in 30 contracts.

## Checks
- Campaign seeds 1 to 60 and the rush have the same fingerprints before and after.
- The second ledger had 11% of the samples in a profile of 12 seeds. It has since stopped comparing each order three times.
- Seven omissions were planted, and each failed a campaign of at most six seeds: the last number, the last trade's time, the contract's sums, older trades, a new child, an alert and a new venue. The last crashed the leader before the comparison could name it. `SecondLedgerTest` keeps two omissions.
- `AdoptionTest` found one difference. If an entry ended an order and also evicted it, its superseded versions were all reported as changes, and adopting skips some. No leader makes such an entry, since it evicts only what is archived. `OrderTable.isNewest` now handles it.

## Timed on real processes
`321949c0` (before) and `d904c57d` (after) took turns, the older first, on one virtual machine with 32 AMD EPYC cores that ran nothing else.
The later commit has both the patched rows and the adopted results. The other commits between them change Kalshi's rules (with the core's price grid), the simulator, tests and the journal, and do no work on speed.

```sh
./crossvenue run scenarios/big-night.yaml --set durationSec=42 --seed 660201 --out runs/night
./crossvenue breakdown runs/night --parts 0..10,10..15,32..37
```

No run was repeated or left out, and all six audits were clean. Times are ms to done. The parts are the calm, the first rush, and the rush with the leader's death.
"Withheld" is the time that the machine's cores waited for the host's. Each run used 1,550 to 1,720 s of CPU. Surplus is in cents for each `ioc` contract ordered.

| Seed | Code | p50 / p90 / p99 | p99 of the three parts | Refused | `ioc` size filled | Surplus | Children an order | Hot leader when calm, %: computing / kernel / idle | Withheld, s |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 660201 | Before | 25 / 241 / 851 | 76 / 1,323 / 437 | 0 | 93.4% | 2.549 | 1.485 | 66 / 15 / 19 | 80 |
| | After | 23 / 76 / 273 | 74 / 206 / 428 | 0 | 93.5% | 2.522 | 1.480 | 56 / 20 / 24 | 4 |
| 660202 | Before | 25 / 366 / 1,750 | 71 / 2,513 / 501 | 2 | 94.6% | 2.671 | 1.461 | 63 / 15 / 22 | 59 |
| | After | 27 / 108 / 266 | 244 / 303 / 329 | 0 | 94.7% | 2.602 | 1.483 | 57 / 19 / 19 | 126 |
| 660203 | Before | 26 / 384 / 1,471 | 79 / 2,192 / 686 | 2 | 93.6% | 2.486 | 1.510 | 69 / 15 / 16 | 82 |
| | After | 26 / 578 / 2,197 | 84 / 3,518 / 377 | 4 | 94.1% | 2.540 | 1.508 | 60 / 19 / 20 | 51 |

**These runs do not say how much adopting gains.** The median p99 fell from 1,471 ms to 273, but the worst rose from 1,750 to 2,197. The host withheld over 50 s from five of the six runs, so no pair is a fair comparison.

The one quiet run had the change. Its first rush had a p99 of 206 ms, and the hot leader was still idle for only 2% of that rush. There is no quiet run without the change to set beside it.
