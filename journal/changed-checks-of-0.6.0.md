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

## The second round of fixes

A model-run reviewer who wrote none of the changes read every removed or changed line of the tests, the lab and the outside check from 78a50f01 to 70e10747. Nobody else has checked the reviewer's mends.
All 38 cases that were deleted from `known-bugs/` held in their old form, in one run each at 01292835. Each one's bug has an ordinary test.

### Weaker, and put back

| Check | Verdict |
|---|---|
| `OneShardAwayTest`: a pull | Its wait came to outlast the 20 s after which a shard now withdraws children by itself. The child must now be gone in 5 s. |
| `TraderPositionTest` | Its random busts ran only by the rules of 0.5.0. They now run by today's too, where a cost may be unknown. |
| `VenueCashTest` | One of three deleted cases asserted the bug. The other two are back. |
| FIX's `HeldChangeTest`: a clock that jumps ahead | A stalled router had replaced the held-up connection. Both now run. |
| `RandomRepairsTest`: a name that both branches freed | Its marked test was deleted, though a cut-off router's copy can still meet the bug. It is back, and still marked. |

### Weaker, and left so

| Check | Verdict |
|---|---|
| `LimitToTakeTest.aTighterOneGetsNothing` | It was deleted with its known issue, and nothing was fixed. [The reworded promise stays](bugs/u7-larger-order-fills-less.md). |
| `StreamGapTest.alsoIfTheLostOrderHadNoChild` | It wanted a gap for a plain cursor, and now asserts that there is none. FIX sessions, which the known issue named, get one. But [the manual](../docs/compliance.md) promises one to any cursor that is older than a loss. The strict form is back as [a marked test](bugs/plain-cursor-and-an-unseen-loss.md). |
| `OrderQueueTest.aNewLeaderKeepsNoStandingQueue` | Its limit rose from 4 s to 10 s, and the old form fails. It contradicted a marked test, so one had to yield. |
| `OlderOrdersFirstTest`: too few children | The small order's cap rose from 2 to 500. Under the old cap it no longer goes for the offer. |
| The load's traders | They move and repeat less, as three marked tests demanded. That is a kinder workload for every fault run and flood, so earlier runs do not compare. |
| `FaultRecord.mayHoldUp` | The audit's excuse for a late child now lasts until a replaced machine's link heals. That is true to the fault, and narrow, but it is a longer excuse. |
| `FrozenRouterTest` | It tests the manual's new loop, since no setting frees a stock engine. It allows 60 s, and so does not show that a lease survives. |

### Known issues that left the README without a whole fix

- An `ioc` order that fills little on crowded cores was [judged no fault](bugs/z7-short-fills-on-crowded-cores.md). It has no fix and no test.
- The refused backlog after a power cut has a fix and a unit test. [The power cut was not run again](bugs/z2-storms-and-backlogs.md).
- Children can still fill after their expiry [at a first stall](bugs/u12-stalling-routers-cancel-late.md), which is now listed among the rarer limits.

### As strict, or rightly changed

| Check | Verdict |
|---|---|
| `RandomEnginesTest`, `RandomBooksTest`, `BooksTest`, `ContractCommandsTest`, `SharedLimitTest`, `BookFeedTest`, `ConnectionRoomTest`, `InvariantChecker`, `FaultInjector` | Stricter. |
| `RoundedFeeTest`, `LongLifeTest`, `LoneRouterTest`, `SessionTest`, `soDoesACursorFromBeforeALoss`, the staging of `OneShardAwayTest`, the other cases of `TraderPositionTest` | They asserted bugs. |
| `DeskRepairTest` | The leader now refuses what its deleted test wrote. `DeskForkTest` stages that on whole routers. |
| `KalshiRunTest`, `LeaseTest`'s count of entries, the console's `HeldChangeTest` | The set-ups changed, and the assertions did not. `LeaseTest` now waits 3 s in place of 0.2 s, without which it counts one more entry. |
| `MarketTrouble`, `HttpApiTest`, `ContractLifeTest` | Each leaves out only what cannot succeed there. |
| `KnownFaultsTest` | Its three tests are in `TrueWordsTest`, with their assertions. |
| All others | They lost their marks, or follow new signatures and constants. |

## The last fixes

A model-run reader who wrote none of the changes read the changed lines of the tests, the audit and the simulated venue from 3e8a5559 to 4958d226, and of the tests and the audit on to 3f8659f5. Nothing was run or put back.

| Check | Verdict |
|---|---|
| `RandomRepairsTest`: a copy after freed names | **Weaker.** Books had to be exact on 12 seeds. On 100, any may now differ in all but sizes and cash, if the alert speaks of earlier costs. It does not check that the alert names the right contract. The exact form on 12 seeds has since been put back, and passes. |
| Its marked twin, and `DeskRepairTest`'s marked test of a lost undo | **Weaker.** Both were deleted. `CutOffCopyTest` covers the usual way there, but [a second restore](bugs/w13-repair-and-freed-names.md) can still lose those costs. Both are back, and still marked. |
| `KalshiFaultsTest.soDoesOneThatTheFeedMissed` | **Narrower.** It lost its mark when its fault became a frozen feed. The close that is lost on a live feed has since been put back, and fixed. |
| `EndCheck` | **A new excuse,** for a trader on a router that is shut out. It is narrow: only in the simulator, and only once the order is in an archive. |
| `KalshiVenueTest` | **Weaker.** After one failure, a lost child need no longer be its order's first. `KalshiFaultsTest.anOrderThatMeetsATriggeringSendsAnotherChild` has since shown how: a child that is made while its group is being replaced is never sent. The failed run's own reason was not kept. The test now also requires that no other child reached the venue. |
| `KalshiBalanceTest` | It asserts the first balance again. It relies on the timing of a real second session. Its author saw it fail without the fix. |
| `PositionCommandsTest` | One `close` gained `--no-wait` and keeps its figures. So a waiting close is no longer checked on that thin book. Its author recorded no reason. |
| `VenueAwayAtStartTest`, `BooksTest`, the rest of `DeskRepairTest` | They asserted bugs, and now assert the right outcomes. |
| `AuditFilesTest`, `KeyScrubberTest` | As strict. The restore now puts back the run's mark too, as a whole folder's does. |
| `MassCancelOrderTest`, `SessionTest`, `RandomEnginesTest`, `RelistingTest`, `ClusterInitTest`, `PullOutlivesItsRouterTest`, and Kalshi's pause | Stricter. |
| The campaign | It draws more hardships, so some seeds take another course. `CampaignTest` runs those on top of its count. |
| All others | They lost their marks, or follow new signatures. |

## A second look at six weaker checks

A model-run developer wrote these verdicts, and nobody else has checked them. Only the first was run.

| Check | Verdict |
|---|---|
| `OlderOrdersFirstTest`'s cap | **Tightened** from 500 to 3, and the child is now checked. The old cap of 2 still fails, and was wrong: the order gave up its resting child to spend its last one on 1 contract of 10, and could never rest again. |
| `OrderQueueTest`, 4 s to 10 s | The old form was wrong. Its input is the first 4 s of `aLongOutagesBacklogIsNoFloodWhileTheLeaderKeepsUpWithIt`, which forbids shedding, and only shedding can shorten that queue. The 4 s still hold for a queue that was not inherited. |
| `FaultRecord.mayHoldUp` | The old form was wrong. A child in a cut link is held up until that link heals, even if its router has a new machine, and [such a child may fill late](../docs/routing.md#expiry). |
| `EndCheck`'s excuse | The old form took the time of hearing for the time of ending. The excuse starts only once an archive holds the ended order. Its trader does hear late, and no check now bounds that. |
| `FrozenRouterTest` | The old form ran QuickFIX/J against two bare sockets, so no router could make it pass. **Still weaker:** nothing shows that a lease survives the manual's loop. |
| The load's traders | **Still kinder, with no strict form.** The old ones broke [the manual's rules](../docs/api.md#repeating-under-load) on connections and repeats, but a router should bear such clients. Showing whether it does needs real processes on many cores. |

## Just before the release

A model-run reader who wrote none of the changes read the changed lines of the tests and the lab from 651c1d07 to 1662fbe0. The audit and the outside check's code did not change. Nothing was run.

| Check | Verdict |
|---|---|
| The campaign's `CoarserStep` | **Weaker.** After six seeds broke a limit, its seeds got a fee that is never rounded, and it leaves Kalshi's listings alone. So no draw makes a listing whole under a rounded fee. No router could keep that limit, but [the promise](../docs/promises.md#what-is-assumed) gained its assumption only now. The edit's time is also drawn anew, so those seeds no longer replay their failures. |
| The campaign's shortage of feeds | **Kinder, and right.** The manual requires a feed for each router. The shortage still lasts through trading and the wait for quiet, and ends only before positions are read. Those seeds get 10 s more to hear results, even if no leader lacked a feed. |
| `StreamGapTest` | As strict. The deleted assertion demanded the bug, and its opposite is now marked. |
| `KalshiVenueTest` | Stricter than before, and **still weaker** than its first form. Its new check also passes if the venue's record shows none of those orders. |
| `ShardDownTest` | As strict. It waits for a live stream first, and no assertion changed. |
| `PositionCommandsTest`: a venue's cash | As strict about cash, since a reject for want of it still fails the test. **Narrower,** since cedar no longer has a deadline. That followed one failure, with a rejected child whose reason was not kept, so a missed deadline is only the likely cause. |
| `KalshiBalanceTest`, `soDoesOneThatTheFeedMissed`, `RandomRepairsTest`, `DeskRepairTest`, `KeyScrubberTest`, `AuditTrailTest` | Stricter. |
| `OlderOrdersFirstTest` | Stricter than the cap of 500. It does not check what the order does under the first cap of 2. |
| Kalshi's simulated venue | It gains two calls, and loses no fault. It never schedules a fee, so only `KalshiFeedTest` covers that. |
| `ReconcileTest`, the stubs and all others | As strict. They follow new fields and signatures. |

`PositionCommandsTest`'s `--no-wait`, above, lost nothing: `close` ignores that option for opposite parts.

The second look's verdicts on `FaultRecord.mayHoldUp` and `OrderQueueTest` are sound as argued, though their code was not read again. By its own account, `EndCheck`, `FrozenRouterTest` and the load's traders remain weaker.

The same reader judged the new arguments that a bug has no fix.

| Argument | Verdict |
|---|---|
| [A Kalshi pause that left no trace](limits-with-no-fix.md) | It holds if Kalshi keeps no trace, which rests on its documentation. The marked test stages a cancel by hand, which must end its order, so no fix could make that test pass. |
| [New orders after a pull](possible-pulls.md#what-is-left) | It holds, as long as two routers of three must trade with no operator. |
| A puller that returns on an old disk | It holds for a copy from just before the outage, with no lasting witness. Older copies could be caught, as the page admits, so that part is an open bug. |
| A new peer address | It shows that the peers cannot tell, so the pause is the safe choice. It does not rule out a folder's own proof that it is no copy, so it stays an open bug. |
