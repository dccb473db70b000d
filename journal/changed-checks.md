# Checks that changed with release 0.3.0

A check that changes with the code it judges can hide a fault. Each one that differs from 0.2.0's was compared with what it
replaced, by someone who wrote neither. Changes of a name, a signature or a version number are left out.

## Weaker, and mended
| Check | What had changed | Now |
|---|---|---|
| The audit's `correction-invented` | After seed 700506 it allowed a settled order two corrections for each of the venue's fills, where it had allowed one. That seed was right: an operator gave one total for fills at two prices, and each replaced part is a bust and a late fill. But the allowance went to every settled order. | The record counts the corrections that take back an operator's fill (`unconfirmed`). Only those excuse a second one, and any other order has the old bound. Seeds 700480 to 700780 pass. |

The audit of a real run still compares such an order by size alone. The simulator's `wrong-money` compares value and fees exactly.

## Narrower draws, checked apart
| Check | What changed | The independent check |
|---|---|---|
| `Storm` | Half of its one-way cuts became cuts of all but one router's links. | 0.2.0's `Storm` passes on the new code, with its own seeds. |
| `lab.sim.Restore` | Half of its restores copy files back, which routers can now see. Only the other half leaves the venues as sole witness. Its "no child sent" now covers several shards. | With every restore traceless, seeds 810001 to 810400 pass. 72 of them restore. |

## Different by design
| Check | Verdict |
|---|---|
| `LeadershipTest`, a leader's pause of 120 ms | The old promise is gone: a process that stops for 120 ms is now replaced, unless such pauses have been seen. The test stalls the shard's thread instead, and `FailureDetectionTest` has the pauses. No answer depends on it. |
| `FinishedOrdersTest` and `FillExportTest`, entering the history by time | Stricter on what is missed, under clocks that step. Looser on how much is read, which costs only time. |
| `StandingStateTest`, queries after a logon | Was "at least one each, at once". Now exactly one for each child that the list leaves out. `AfterLogonTest` has the rest. |
| `StandingStateTest`, expiries | Allows 5 ms for 3, and needs the venue's confirmations, as the pace now follows them. The venue's kill switch is still tested with none. |
| `OrderQueueTest`, `ThrottleTest`, `QueryTimingTest` | Pin new rules with exact figures: a flood is told by the queue's length, and the throttle has a floor. A long turn may now admit more than one slice, so the burst's first turn is 10 ms for 20. A flood's wait for its refusal is now required to be 0. |
| `SlicedTasksTest`, `LeaderDryRunTest` | Went with their mechanisms. `TimeBudgetTest` and `RehearsalTest` test what took their place. |

## As strict, or stricter
- `RestoredBackupTest`: `rollBack` is the old `restore` under a new name.
- `CampaignTest.RARER`: both additions are new events that need a second cluster. No older event was excused.
- `SettleByHandTest`, `CorrectionReportsTest`, `FixRecoveryTest`, `OwnOrdersTest`, `ConsoleTest`: each had pinned a wrong answer, and pins the right one as exactly.
- `BaselineTest` has the same bound on 96 seeds, where it had 8. The larger sample hides no failure, but it does show a smaller margin:

| Splitting's surplus over one venue's; the bound is 1.05 | Seeds 1 to 8 | Seeds 1 to 96 |
|---|--:|--:|
| 0.2.0 | 1.079 | 1.084 |
| 0.3.0, before its last changes to planning | 1.074 | 1.071 |

The gap of 0.013 is about one standard error of the difference, so 400 more seeds were played, after those changes.
Splitting's mean surplus was 1.4815 cents under 0.2.0 and 1.4787 under 0.3.0, each with a standard error of 0.008. They show no loss.

## A test that depended on time
`PullCommandTest` failed once, with a first child refused as `too-late` after 92 ms. A `deadline` venue's first child gets a window
from a guessed round trip: 65 ms and twice a commit, as in 0.2.0. A venue that has just started can take longer on a busy machine. It then refuses the
child for good, and the router rightly sends another. The test expected one child in all. It now expects none after the one that rests.

## The second review
Tests that changed after the first review were compared in the same way, and so were that review's own two changes.
None of 0.2.0's scenario files has changed.

| Check | What had changed | Verdict |
|---|---|---|
| `PullCommandTest` | It allowed any children before the one that rests. | Weaker, and mended: there is exactly one child besides those refused as `too-late`. |
| `correction-invented` | The allowance for `unconfirmed`, above. | As narrow as seed 700506 allows. The router's own ids earn it, so its cap of one for each venue fill matters, and now has a test. |
| `OrderQueueTest`, a flood | A refusal could wait 50 ms, where it could not wait at all. | Weaker, and mended: only the cut that begins a flood may. |
| `OrderQueueTest`, the bound | The queue is now cut when it fills, so the test no longer showed where that is. | Weaker, and mended: nothing is shed up to the bound, and the next order brings the cut. |
| `FloodTest` | It needed 12,000 orders to be shed, for 7,000, because a new leader takes those as a backlog. | Weaker, and mended: a leader that is no longer new must shed 7,000. Each case now allows one kind of refusal, where it allowed two. |
| `StandingStateTest`, expiries | It allowed 14 ms for 5. | Weaker, and mended: 5 ms again. They take 3. |
| `StandingStateTest`, the pace of stops | The first 128 are counted while the log is stalled, no longer while the venue is silent. | Different by design, with the same exact figure. A new test keeps the old rule for a venue that is short of messages. |
| `StandingStateTest`, queries after a logon | As above. | Stricter on which children are asked about, and how often. It gives them 50 ms, and no longer counts them as waiting; `AfterLogonTest` shows that nothing is freed meanwhile. |
| The campaign's bursts | A flooded queue holds 40, where it held 10. | A different draw. With 10, seeds 817001 to 817400 pass, and 19 of them stall in a burst. |
| `FuzzTest`, `LedgerTest`, `OrderTableTest`, `ThrottleTest`, `TimeBudgetTest`, `TradingFloorTest` | Another method for the same condition, figures above a new floor, or more assertions. | As strict, or stricter. |

A leader is new until it has been offered 10,000 orders. On a quiet desk that can be hours, and until then a flood is shed only once 10,000 wait.

`flood.yaml` is new, and its traders drop what they cannot send in 100 ms. Its clean audit says nothing of traders who never do: [that run fails](overload.md).

## The third review: `fill-after-expiry`
The [excuse for a child that was held up](late-children.md) was reviewed as it stood at 143d0bc7, by reading it and by breaking each of its six conditions in turn.
The check can fail, and the excuse has the right shape. Two things were wrong, and are mended.

| Finding | Since |
|---|---|
| "Left in time" went by the child's TransactTime, which was the leader's own clock. The campaign sets that up to an hour off, so a slow leader's late child was excused, and a fast one's timely child was not. | Venues are sent the cluster's time. |
| Five of the six breaks failed `PromisesTest`. With the sixth, a record that has no TransactTime was excused, and no test noticed. | It has a case. |

It is still looser than the promise in three ways:
- The promise allows such a fill only on a `none` venue, and the audit is not told finalities. The simulated venues of the other two kinds refuse such a child, unless the router gave it too late a last time of entry.
- It takes the router's word for when the child left.
- A late fill counts only once the shard has served that venue in three whole seconds since the expiry, and never once a cancel has reached the venue. So a clean audit does not show that no child filled late. Both were so before this change.

## The fourth review
Every test, audit, draw and scenario that changed after c728f146 was compared with what it replaced. No older scenario's values changed.

| Check | What had changed | Verdict |
|---|---|---|
| `EarlyWithdrawalsTest` | It allowed 1,000 to 2,750 withdrawals, where it had allowed a range of 20. | Weaker, and mended: a range of 20 again, worked out from the leader's rate. Its spread orders still sit exactly at the bound. |
| `fill-after-expiry` | Nothing, but children now carry their expiry to some venues. | Stricter: see below. On other venues it is as loose as the third review found it. |
| `SimRouter.contest` | No second disk is taken while an erased old machine may have a router's place. | Narrower, by a case that the promises exclude. |
| The draws of `expiry` and `reduces` | Each applies to six venues in ten, so cancels at an expiry or an amendment are drawn less often. | Narrower. With neither, and without `contest`, seeds 861001 to 864000 pass at f1c4713b. |
| `SimCluster.mayForget` | The usual faults take no disk while replicas move. | No older draw is lost in a seed with no move. `Growth` takes disks itself meanwhile. |
| `InvariantChecker.denied` | It allows `FLOODED`. | As strict: the same refusal was `UNAVAILABLE`. The message rate's 429 for a repeat is still condemned. |
| The load after a 429 | An order in doubt is repeated, where it was given up. A flood's refusal gets one try under `dropAfterMs`, where a 503 got three. | Stricter on doubt. `flood.yaml` makes fewer attempts than it did, so its figures compare with older ones only under `orders.repeatInFlood`. |
| `StandingStateTest.restMany` | The clock is slow while its orders rest. | As strict. It keeps early withdrawal out of tests of the pace at an expiry, whose figures are unchanged. |
| `ChildPlannerTest` | Its set-up waits 5 ms, and one reject comes after 30 ms. | Different by design: the same assertions for a late re-route, and a new test for an early one. |
| `AmendingTest` | The bound of 1,000 amendments is gone. | As strict: the same figures now bound those that wait. |
| The outside check's `CANCEL_HOLDS` | It allows as many unlisted children as the order says it has trimmed. | Exact for an order that was never trimmed. Otherwise it goes by count, and by the router's word. |
| The outside check's `PromiseTest` | It looks for a promise's wording in Javadoc, no longer in the manual. | As strict about spoiled records. Nothing now ties the manual to the list. |
| Holdings at the end of a seed | Only the archives of a shard's present replicas are compared. | The same until a replica moves. |
| `OrderTableTest`, `FloodTest`, `OrderQueueTest`, `ThrottleTest`, `FeedReaderTest`, `AdapterContract`, `ReleaseIT` | New signatures, and more assertions. | As strict, or stricter. |

### Expiries at venues
On a venue that takes expiries, an outage or a cancel no longer excuses a resting child's late fill. The bound is 100 ms, and 2 of 7,800 seeds failed it at 2dfde3e7.
- In 867089 two clocks of three were slow, which the promises exclude. The simulator now tells the audit when that may have been so, and the older rule then applies alone.
- In 868249 no clock was wrong, yet just after a partition a child got an expiry 124 ms late. The shard's time was evidently behind, as it is when
  the others' readings are old. `MajorityClock` now waits 300 ms before it follows others back, unless its own clock went back too.
  `StaleReadingsTest` shows the step and its cure. The seed passes at that commit with the cure, but its run then differs, so that proves little.

The bound was briefly 200 ms, since the routers' agreement with each other and with a venue can add up. That would have hidden this very fault, so it is 100 again.

### An order at its cap on children
Three runs of `ten-desks` paused an order at 505 to 515 children. Their records were gone, but the simulator gave the same counts with `refillMs: 100` and sizes up to a p99 of 60,000:
five orders in three seeds. It was no loop. Nine children in ten were takers that filled, one for each refill that the large order saw.
The order then rested nowhere until it expired. Now, past 250 children, those of a standing order that fill spend none of the cap.
The first form excused them from half of any cap, and `HttpApiTest` showed that this broke a cap of 1. An `ioc` order still ends at its cap.

## The fifth review: after 0.3.0
A model that did not write the change compared every test, draw and audit rule that changed between 64a6adec and 087dcec8 with what it replaced.
No scenario file changed, and nothing in `outside`. Each mended test passes.

| Check | What had changed | Verdict |
|---|---|---|
| `StockEngineTest`, a rejection just before a crash | It waited 3 s first, so that an earlier report was confirmed. | Weaker, and mended: it runs with and without the wait, and names the report that comes again. |
| `EarlyWithdrawalsTest` | Withdrawn orders had 5 s to expire, for 1 s. | Weaker, and mended: 1 s again. |
| `PlannerTest` | It refereed only the ledger's check. The planner's had lost its cases of resting children and of NO. | Weaker, and mended: it referees both. |
| `SharedLevelTest`, an overtaken child | The two reports had changed places. | Weaker, and mended: both orders are tested. |
| `StandingStateTest` | A cancel that had begun counted as a stop, under a kill switch too. | Weaker, and mended: only from 100 ms before an expiry. |
| `LargeOrdersTest` | Links now carry a message of any length, so a list without pages would have passed. | Weaker, and mended: it bounds a list's first page. A stream's pages are not checked here. |
| `ChildPlannerTest`, `SickVenueTest`, `OwnOrdersTest`, `KeepingPlaceTest`, `ClaimsTest`, `RoutingTest`, `WorstFillTest`, `BookUpdatesTest`, the default cap | They held tactics for speed, or their bounds. | Different by design, with exact figures again. |
| `VenueExpiryTest`, `SendOnceTest`, `VenueAwayAtStartTest`, `RouterLifeTest`, `RealHostTest`, `StaleDeskTest`, `PullCommandTest`, `EnterByCallsTest`, the tests of sheets and of reconciling | Each held an answer that is now wrong. | Different by design, and as exact. |
| `CorrectionsTest` | With a list of corrections, that is read before the assertions. | As before without a list. With one, it also checks each fill's own price. |
| The console's tests | They start afresh after a key without effect. `Browser.click` waits for a still target, and clicks again after a miss. | Different by design, with the same saved orders. The second click would hide a page that loses one now and then. |
| `lab.sim.Restore`, `InvariantChecker` | Every restore is traceless, and an old disk may return. The checker forgets the abandoned history. | Stricter. It forgets only after its findings were taken. |
| `SimRouter` | A store that is still being filled is not inspected. | As strict: it is inspected once it has become the archive. |
| `CampaignTest.RARER` | Two additions. | Both are new events. No older one was excused. |
| `EarlierLifeTest`, `ImpostorTest`, `LossWarningTest`, `StoredFormatTest`, `WrongClockTest`, `ShardArchiveTest`, `FlakyRouterTest`, `LostHistoryTest`, `ManyFillsTest` | Terms and numbers start from the clock, or the set-up moved. | As strict. |

### Tests that had not been seen to fail
Each fix was undone in a scratch copy, a part at a time, with a control run beside it. These failed as they should: `ReadClockTest`, `TimingHeadersTest`, `LastPriceTest`,
the two waits in `BrokenFeedTest`, the four new tests in `EarlyWithdrawalsTest`, repeated fills in `OneChildsTroubleTest`, `AdapterGuardTest`, `DeskStopTest`, both tests of five replicas,
the held-up Logon in `TombstoneTest`, and `DeskModelTest` for each of fees, a turned listing and a revoked key. Three did not.

| Test | Why it passed without its fix | Now |
|---|---|---|
| `VenueAwayAtStartTest`, ids after a restore of the first folders | The forgotten order had number 1, and any later term starts above that. | The cluster first runs for a minute and restarts. Without the fix the numbers go back. |
| `UnheardClocksTest` | The replica is no longer ready, so the read goes elsewhere. It fails only if that is undone too. | `ReplicaReadsTest` breaks an invariant in a read. |
| `FeedsTest`, a halt across a break | It looked only after the new connection had opened. | It looks during the break too. |

### Changed copies of the testers' scripts
The copies are not kept, so each change is given here.

**A final refusal** (`final_refusal_ends_the_doubt`). The original pauses the first router. The copy pauses none, and gives `buy` the option `--url` with two addresses:
a `Holder` proxy before the first router, which holds every POST and passes all else, and then the second router. The control gets only the second.
The times and the expected words are the same. It is as strict, and passed in one run.

**The testers' checker.** All three changes follow from new rules, and are as strict.
- In the story `pull`, `admin pull` with the operator's key must now fail and name `rescue.key`. It is then run with `--key-file` and the last router's `rescue.key`, and judged as before.
- `watch` records no `kills` when health has no shards, since health then leaves them out. It would not see such a report that wrongly had some.
- `stopped_for_loss` reads missing `kills` as none, and so goes on waiting.

**A mass cancel** (`mass_cancel_starves_no_new_order`). The original starts 200 threads for the cancels from the thread that sends the probes. At the same moment, the copy starts one other process.
That posts the same 600 batches to the leader, each on a new connection, keeps 200 in flight, and counts the 202s. The probes and the bound of 1 s are the same.

The original is at fault: in one run it sent no probe for 2.8 s of a gap of 3.4 s. But the copy repeats no refused cancel and does not judge its count, so a router that refused them all would pass.
It should also require 60,000 answers of 202, as every run below had. Nor does it clear the router, on three cores of a crowded machine where the case asks for four:

| Build | Longest time with no acknowledgement, in each run | Runs in which the lead changed |
|---|---|--:|
| c5e7a49c | 1.2, 0.9, 0.6, 0.7 and 1.7 s | 4 of 5 |
| 0.3.0 | 0.4, 0.6, 1.0 and 0.5 s | 2 of 4 |

Both runs over the bound had a change of leader. In the logs that were read, the leader had sent no heartbeat for a moment. Why is not known, and these runs are too few to tell the builds apart.

## The sixth review
A model-run reviewer who wrote none of the changes compared every test, draw and audit rule that changed after eff1d8c8 with what it replaced. No older scenario changed.

| Check | What had changed | Verdict |
|---|---|---|
| `HungDiskTest` | It waited two minutes for one. | Weaker, and mended: one minute again. The replica is ready after 55 s. |
| `Restore.putBack` | A router that was never added need not rejoin. | Right: in seed 7100386 at eff1d8c8, the four restored routers were ready and knew nothing of router 5, which was not ready and refused the read. But no archive was compared any more. Now only that router's is left out, and it must not be ready. |
| `HISTORY_LOST` after a vouch | Any stop for lost history passed in such a seed. | Weaker, and mended: not one before the vouch, nor a child that the log has forgotten. |
| `EmptiedMarketTest` | It waited a second after the restart. | Weaker, and mended: it also bids at once. |
| `MoveTest`, restored retired routers | It allowed no leader at all. | Weaker, and mended: exactly one. |
| `Simulation.trade` | Traffic waits for the desk to open. | Sound: a desk that never opens fails the seed. Seeds no longer show how long that takes with a sick venue. |
| `OneShardAwayTest`'s power cut, and the restores in `MoveTest` | They need the last router, or a vouch. | Different by design. That [costs availability](bugs/survivor-boots-late.md). |
| `ManyFillsTest`, `LongLifeTest` | The bound on fills now depends on the heap. | As strict: the bound that remains has a test that is expected to fail. |
| `FarVenueTest`, `SickVenueTest`, `StandingStateTest`, `VenueExpiryTest`, `ReportOrderTest`, `ChangeTest`, `DeskEditorTest`, `BaselineTest`, `UndoneMoveTest`, and the refusals of forgotten orders | Each held an answer that is now wrong, or a set-up that no fix could pass. | Different by design, and as exact. |
| `DeskCsvEditTest`, `DeskHistoryTest`, `OwnOrdersTest`, `VenueAwayAtStartTest`, `RecoveryTest` | A wider rule, or more cases. | As strict, or stricter. |
| The other tests that are no longer expected to fail | Tables, and more assertions. | Each keeps its old case and assertion. |

### The stricter audit
Of its 45 spoiled records, 44 pass the earlier audit, and the other fails both. But `fill-after-expiry` had become looser in four ways. Each is mended, and has a case in `ExpiryCheckTest`.
- One slow clock and one router down excused a fill that the venue could have refused. It takes a majority of slow clocks again.
- A child that was sent under slow clocks could rest for ever, even once they were right.
- Any router's pause excused a child that had left after the expiry.
- Three seconds of new orders and no cancel passed, if the orders were few or the venue had just come back.

An `ioc` child that its venue has read and then holds is now excused, and rightly. These excuses may still hide what a router could do better:
- On a `none` venue, a cancel that overtook its child excused any late fill. The router [now repeats that cancel](bugs/cancel-overtakes-child.md), and the excuse is gone.
- The router's own queries can make a venue short of them, which excuses a late end.
- A venue near its message limit excuses a worse price, and so mostly hides a [known issue](stricter-audit.md#what-it-found).

### `price-passed-over`: size counts as taken once its child reaches the venue
A model-run reviewer replayed `BaselineTest`'s seed 5, and found that the check was right and that `75c440da` hides a router bug: a partial fill of the desk's resting child shrinks the desk's own size at once (`Liquidity.resized`), but nothing marks it as taken, so until the feed shows the fill, it passes for other firms' free size. The order waited for a colleague to step aside from 377 such contracts on fir, kept no claim on alder, lost alder's size to a later order and ended unfilled with 4.95 s left. The changed check is only looser, since it also excuses a later order's child that arrives before the end and fills up to 2 s after it, so it should be reverted and the router fixed.

### Tests changed with `a29fb336` and `b8967f77`
A model-run developer who wrote neither read them. `CancelLogTest` asserts the same of a list of entries. `MixedBackupTest` now requires the answer for a lost order, and `Restore` takes that or "unknown":
both still fail if a forgotten order comes back. `Restore` has since come to require the answer for a lost order too, because a venue always lists the order that it asks for.

## The seventh review
A model-run reviewer who wrote none of the changes compared every test, draw and audit rule that changed after e9c4cf3f with what it replaced. No scenario changed, and no test of floods. Each mended test passes.

| Check | What had changed | Verdict |
|---|---|---|
| `price-passed-over` | It sought the worst fee among fills of up to 1,000, for 16. | Weaker: it hid a shortfall of the router. Both are mended: see below. |
| `TraderHabits.repeatLater` | No late repeat goes once the retention is short. | Right. In seed 8200518 at 36cdf03d, both repeats came over 3.2 s after their orders had ended, with a retention of 1,988 ms. `ShortRetention` repeats only orders that have an `enterBy`. |
| `MoveTest`, two histories | The added routers must now stop, where they had to stay ready. | Different by design, at a [cost](bugs/added-routers-undo-a-restore.md). But it had lost the case of a restored side that took no order, and bounded the entries only from below. Both are mended. |
| `DeskHistoryTest`, and `ForgottenKeysTest`, which is deleted | A wider mark replaces the reading of `first-desk`. | Different by design. It had lost the check that a held key of a forgotten upload is still taken, which is back. Only `DeskCsv` enforces the mark, so no test has a running cluster refuse such a key. |
| `OwnOrdersTest`, a lost child | A taker passes it once its venue says "not found", unless the two could trade. | Different by design. Two older rows, with an empty level and no lag, are back. |
| `StaleReadingsTest`, `SharedLevelTest`, a held order in `RefusedNameTest` | Each held a mechanism that is gone, or an answer that is now wrong. | Different by design, and as exact. |
| `fill-after-expiry`, `Restore` | Each has lost an excuse. | Stricter. A `none` venue that is short of queries still excuses an overtaken cancel. |
| The other tests that are no longer expected to fail | Tables, and more assertions. | Each keeps its old case and assertion. |
| `RequestOrderTest`, `TombstoneTest`, `VenueMissingFromFileTest`, the fake fronts and adapters | Moved tests, new signatures and more cases. | As strict, or stricter. |
| `open_until`, in the testers' checker | A final update with `correctionsBefore` no longer dates the order's end. | Right: its `updatedAt` can be a correction's, and updates that carry corrections were already left out. |

### The price check was right about seed 8200585
On real processes, a venue bid 0.82 for 444, with a quadratic fee of 0.0695 rounded to the nearest cent. An `ioc` sale of 83 with a limit of 0.8097 filled nothing, in both runs.
Five sales of 19 or fewer with that limit then all filled, and so did the sale of 83 with a limit of 0.8094. The planner had long [taken a level whole or not at all](routing-tactics.md#nibbling).
But the manual of 0.3.0 allowed that only where one contract would break the limit. A sentence that excused it came with the looser check.

The router [now takes such bites](bugs/level-taken-whole-or-not-at-all.md), and the check is again exactly as it was at e9c4cf3f. At 48b7dae6 the sale of 83 filled whole, in one run.
Bites of under 16 are a known issue, which the check does not see. `PlannerTest` then compared splits only for orders of up to 14, and so met no bite. It now does.

## The eighth review
A model-run reviewer who wrote none of the changes compared every test, draw and audit rule that changed between 90357bdf and 892dd54b with what it replaced. No scenario changed.
Three had become weaker. The reviewer mended none, and the verdicts describe 892dd54b.

| Check | What had changed | Verdict |
|---|---|---|
| `price-passed-over` | A lost child counts as filled if its venue's status lags past the order's time. | Right for seed 9300686, but weaker than it needs: see below. The move to `PriceExcuses` changed nothing. |
| `OWN_SIZE` | A child that its venue was asked about and never read excuses one excess. | Weaker: see below. |
| `RequestOrderTest`, a replayed cancel | It names an accepted ClOrdID, for a refused one. | Weaker: see below. |
| The rest of `RefusedNameTest`, `ReusedNameTest` and `RequestOrderTest` | A refused ClOrdID serves only its own session, until its refusal is read. | Different by design, at a [cost](bugs/refused-name-outlives-its-refusal.md), and as exact. Each refusal must be reason 0, never "unknown order". The six that were expected to fail keep their steps and assertions. |
| `CANCEL_HOLDS`, `KILL_SWITCH`, `AMENDMENT_HOLDS` | An order that is paused with the reason `expiry` counts as stopped. | Right. Its `expireAt` must have come, and a new child after a cancel still fails. |
| `Restore.putBack` | Only a router that had an identity counts as knowing the one that returns. `SimRouter.knows` is unchanged. | Right, and as exact: that router must be ready if it is known, and must not be otherwise. As before, spares that learn the identity from it are not asked whether they are ready. |
| `CancelLogTest` | An order that 0.1.0 was moving now ends. | Different by design: two tests wanted opposite ends for the same steps. The new one also checks the status and the reason. |
| `ScrubTest`, now `SalvageTest` | All three replicas may stop, where an expected failure wanted one to go on. | Different by design, and stricter about the orders. It counts the archives that are set aside, and not the stops, so a needless one would pass. |
| `PlannerTest`, `RoundedFeeTest`, `ClaimsTest` | The referees have the new rules for bites and retries. | Different by design, and as exact. Over 32 small bites are still expected to fail. |
| `DialectTest`, an unreadable "not found" | The reply is passed on, where the session closed. | As strict: `RepliesTest` requires that it proves nothing. |
| `LineageTest`, and `MoveTest`'s cases that are now `TwoHistoriesTest` | No version is forgotten any more. | As strict, or stricter, with the same numbers. |
| `OneChildsTroubleTest`, `DeskForkTest`, `StateCheckTest`, `TombstoneTest`, `MovedTargetTest`, the fake fronts and adapters | A mark removed, new signatures, or the set-up moved. | As strict. |

### A lost child on an `ordered` venue
The excuse takes the longest status lag that the venue's record ever gave. But an `ordered` venue's answers never lag, though its record has the setting, and the campaign draws one for any venue.
There a router can settle a lost child in a round trip, so one that failed to route its size again would pass. The excused case in `PriceCheckTest` is itself such a venue.
The excuse should need a venue that is not `ordered`, and the lag in force when the child arrived. Seed 9300686 has both.

**Done.** It now needs both. `PriceCheckTest`'s excused case is a `deadline` venue, and three cases are added that the old excuse let pass: an `ordered` venue, a lag that ended before the child, and one that began after it.

### An unsent child that excuses any level
The excuse takes its contract and side from the order's other children, so with none it fits them all. It has no bound on price, and none on size but the level's.
The reviewer gave the clean record's query an id of no known order, moved the book to another contract, and showed all 30 of a level as the desk's. The promise held.
The alarm that led to the change was [never shown to be false](bugs/two-false-alarms-of-the-outside-check.md). The excuse should go, or be bound by the order's contract, side, limit and size in the client's record.

**Since:** the excuse is gone, and `OWN_SIZE` is again as it was at 90357bdf.

### A right cancel that is refused in a replay
The old test's cancel used a refusal that had been read, so it had to change. But no test took over the case of a cancel that crosses the refusal, and the manual's "however old" gained an exception.

1. A replacement is refused. The engine cancels by its ClOrdID, and only then answers the TestRequest.
2. The cancel is never saved, and the engine logs on again. The checkpoint has passed the replacement, so only the cancel is asked for.
3. The replayed cancel gets reason 0, and the order goes on working.

A cancel that gets reason 4, and is sent again as that asks, ends the same way. Both were shown once with the tests' fake cluster, and not on real processes. Both end the order at 90357bdf, or with an accepted ClOrdID.
The bug's page lists this as a cost, but it breaks the promise that a replayed cancel takes effect. It needs a fix, or a known issue and a test that is expected to fail.

**Since:** [the replay is fixed](bugs/replayed-cancel-loses-its-name.md).

### Seed 10010724: the record of faults is wrong
This is from the seed's records and log, and the code. An erased old machine took router 2's number while its replacement had crashed, and left at 9.2 s. Shards 0 and 1 each had another replica that had lost power, so neither could go on without router 2.
The replacement took its number back after the 10 s that 0.3.0's manual already gives, and the late orders that the report names ended by 19.5 s. `FaultRecord` counted it as a voter all that time.

A correction should change only who counts as a voter, and only once an erased machine with that number has been admitted. It should end when the router takes its number back,
and at the latest 10 s after the last of these: the other machine's end, the router's own start or resumption, and its regaining a link to a running peer.
It must not last until the router is ready, which would excuse one that never takes its number back. With a wait of 20 s in `SeatContest`, the seed must still fail.

**Done,** in `Displacement`, which only `FaultRecord.voters` heeds. Such a router neither votes nor helps another to recover, and no `fault` line is written for it. A visitor counts as admitted
once it has an identity and a peer's disk gives it the number. A link counts as regained only if the router had none to any running peer. `DisplacementTest` has the bounds.

| Seed 10010724 at `546a3aed` | Shards 0 and 1 have no majority until | Verdict |
|---|--:|---|
| As it was | 9.76 s | `late-final`, 12 orders |
| With the correction, and the same fingerprint | 19.17 s | Every promise held |
| With the correction, and `VACANCY_NS` at 20 s | 19.17 s | `late-final`, 12 orders |
