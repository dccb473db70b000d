# Checks that changed with release 0.6.0

A check may be replaced only by one as strict. A model-run reviewer who wrote none of the changes compared the tests, the audit and the simulated venue from d357554b to 3a60da5f.
No scenario or draw of the campaign changed. The reviewer wrote the mends below, and nobody else has checked them.

## Weaker, and the product fails the strict form

Each strict form is now [a marked test](tests-of-known-bugs.md).

| Check | Verdict |
|---|---|
| `RandomEnginesTest`: a mass cancel spares later orders | It came to judge by the router's own date for the order, so any backdating excused itself. By true times, 71 of 1,505 runs fail, with orders sent up to 6.3 s after the last cancel. |
| `RandomRepairsTest`: freed names | It came to expect books without an adjustment whose name both branches have freed. The alert names it, but a confirmed booking is gone. |
| The same test's seeds | It runs 1 to 12, and 15 fails. Its author added a marked test of that to `DeskRepairTest`. |
| `LimitToTakeTest` | A limit tighter than `limitToTake` may now get small children. The promise was reworded to fit. |
| `RoundedFeeTest`: a cap on children | An order of 2,400 had to fill 200. The replacement expects an order that is too large for the cap to fill nothing, where a smaller one fills. |

## Weaker, and tightened

| Check | Verdict |
|---|---|
| A clear reject behind a vague one is recorded as `withheld` (aa1c3a56) | Right on Kalshi's protocol, which answers once and streams no reject. Over FIX the clear reject follows, so the line was a needless excuse. Only Kalshi's port writes it now. Seed 73004725 passes, as do the 120 seeds up to 600 that cut a venue's cash. |
| `SharedLimitTest` | The dearer venue's limit went from 200 to 400. The case of 200 is back, and passes. |
| `RandomBooksTest` | It skipped a retired position's cost on the ledger's own sign that it was paid. The model must now agree. |
| `RoundedFeeTest`: a colleague's long run, and `SharedLimitTest`: two tight venues | Their marks also took a broken set-up for the bug. They now take only the promise. |

## Weaker, and left so

| Check | Verdict |
|---|---|
| `ContractCommandsTest` confirms the older listing first | That avoids a failure which was seen once and never traced: both listings were barred. The old form nearly always passes, so it cannot be marked. [The cause](bugs/older-listing-barred-with-a-new-one.md) has since been fixed, and the old form is back. |
| `AuditFilesTest`, 4 lines to 132, and `KeyScrubberTest`, 10,000 characters to 31,000 | Both bounds are new in this release, and follow constants that were raised on purpose. Each is still well below its input, of 1,000 lines and 60,000 characters. |
| `DeskEditorTest` | A handover need no longer be one revision. It now checks that every step keeps an operator, and who is left. |

## The copies of W11's three staged cases

The originals book fills under made-up ids of children, which `reconcile --book` now refuses on purpose. Each copy first backs up, rests an order, restores, and accepts the loss.
It then runs the original with that lost child's id on its fills. The 1,200 fills, the 20 undos, the pause of 35 s and every expectation are unchanged. All three passed for the reviewer.
They are narrower in one way: all fills belong to one child, where each had its own. So they do not show that 1,200 lost children can be looked up.

## As strict

| Check | Verdict |
|---|---|
| `SizeCaps`, `InvariantChecker` | Stricter: fewer excuses for cash, and two more events count as bugs. |
| Kalshi's simulated markets | Cached reads, and a result that is not sent again, are harder. Events gain `close_ts` and `price_ranges`, which other clients' notes show the real venue sending. |
| `KalshiRunTest` | The workload gained a second spell of faults after too few children fell in the first. That spell and the assertions are unchanged, and every held child must be shut out. |
| `VenueAwayAtStartTest`, `LostHistoryTest`, `VenueMissingFromFileTest` | A possible repeat must now be refused. A new order must still trade, with a date or after the stronger waiver. |
| `RefusedNameTest`, `AfterLogonTest`, `CancelLogTest`, `StatementTest` | They asserted the bugs, and now assert the right outcomes. |
| `ReusedNameTest` | The order must still be read and stay out. `EpochsAcrossShardsTest` covers the leader's refusal. |
| `SessionEpochTest`, `RuledOutNamesTest` | The wait of 100 ms and the bar by date follow from making every rejection final. A resent copy is still barred at any date. |
| `CrossedListingsTest` | The wait fell from 7 s to 3.9 s because a lasting crossing must now bar, which other cases assert. Confirming one listing no longer speaks for another. |
| `PlannerTest`, `OlderOrdersFirstTest`, the rest of `RoundedFeeTest` | They asserted the bound of 32 children, which was the bug. |
| `PositionCommandsTest` | A made-up child is no longer booked, and a span of which nothing was removed is answered. `StatementTest` has the refusals. |
| `PullCommandTest` | It still finds one live child, and now allows no new child of any kind. |
| `AuditFilesTest`: a stalled writer | The large entry fills one sender's share. The same lines must be dropped and counted. |
| `SessionTest`, `StockEngineTest`, `DeskRepairTest`, `FinishedOrdersTest` | They expect more: a notice of a gap, a contract's name, a whole statement's refusal. |
| Versions of formats, longer keys, `TraderPositionTest`, `ShardBooks`, the stub of `ReconcileTest` | They follow new constants, signatures and fields. |

## Changed later

The two `aSessionThatNoRouterRemembers` tests, of `SessionTest` and `StockEngineTest`, now expect a `gap` News too. A second model-run reader found them as strict: their lists are still exact.
