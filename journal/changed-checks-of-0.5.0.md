# Checks that changed with release 0.5.0

A check may be replaced only by one as strict. A model-run reviewer who wrote none of the changes compared the tests, draws and audit rules that changed between 438e1616 and 1aa2ce35 with what they replaced.
No scenario changed, four were added, and the campaign only gained draws. Four checks had become looser than they needed to be, and are tightened.
The reviewer wrote three of those mends, and nobody else has checked them.

## The price check

Each new excuse reads only the venues' records and the client's. One field, `sent`, is the router's own word, which the venue copies from the order.
The reviewer ran the old and the new check on the same records. A count is of violations, and one order can have several.

| Records | 0.4.0's check | The new one | After the mends |
|---|--:|--:|--:|
| 0.4.0, campaign seed 11008460 (H5) | 1 | 1 | 1 |
| 0.4.0, `sick-venue` 9103 (H4) | 10 | 10 | 10 |
| 0.4.0, `price-run` 5503 with 400 ms to work and 20 traders (H4) | 1 | 1 | 1 |
| The same with all its traders | 5 | 1 | 1 |
| 0.4.0, `price-run` 5501 with 400 ms to work and 20 traders | 3 | 0 | 0 |
| 0.4.0, `price-run` with `--policy one-venue` | 345 | 344 | 344 |
| A phantom offer, and a router with `Misses` and `LastRound` disabled (H1) | 7 | 3 | 6 |

The excused violations of 5501 and 5503 are of one order each. Its child was held up for over 300 ms by a stalled venue, at a price as good as any, so the excuse is right.

Two other mutants passed both the old check and the new: one whose waits claim nothing, and one without `Misses` alone, which `LastRound` mostly rescues.
Neither check can see H2, since both excuse any price at which a child of the desk's rests. H3 was not tried. Scripted tests hold both.

| Excuse | Verdict |
|---|---|
| Size was out with a child until no other venue could be reached | It follows from "no order pays more to save time". But it was **looser than needed**: an order could send six children to a phantom, pay more at the last moment, and pass. A third try at a price that has twice given nothing is no longer excused. |
| A later order's child was on its way to the offer | **Looser than needed.** It was the excuse that [an earlier review refused](changed-checks.md), and it also let a second dear round explain the first. The child must now have left before the order first paid more, and while all of the order's size was out. Seed 7004 still passes. |
| A share waited for a child that failed, and then did as well elsewhere | Right in kind, and bounded by that child's size and by what the share filled. **Still loose in one way:** it asks only that the child was out at the order's last dear round, so it can also explain an earlier one. |
| A lost or vaguely rejected child is out for the status lag and one or two round trips | Right. The round trip is the most that the venue's record ever gave, so a venue that was once slow is allowed too much. |

`PriceCheckTest` has a case for each hole that was closed.

### The looser check hid a miss: campaign seed 397
With the mends, `CampaignTest` fails at a88936f0 on this seed alone, and the check is right. An `ioc` buy of 344 sent 251 to cedar, and kept 93 unsent while an earlier order's children for cedar's cheaper size were being lost.
Birch offered 105 or more within its limit throughout. After 77 ms a later order took all of that, and the first ended short. So the wait cost the order what it could have had.
[Letting the earlier order choose first](plan-in-steps.md#an-earlier-order-that-lost-its-turn) mended it: the same order now takes its 93 on birch after 77 ms, and `CampaignTest` passes at 20ba130e.

### The excuses that were added after 761e8908
Another model-run reviewer, who wrote none of them, read these at e51b955f. Each reads only the venues' records, the client's and the simulator's list of faults, and `sent` is still the router's one word in them.
The reviewer then spoiled the router in five ways, and gave the same records to both checks. Each row is one run of `sick-venue`, seed 51001, with one router, 300 orders a second and a thinner feed.

| The router | The check at 761e8908 | The new one | The new one, with no excuse for holds |
|---|--:|--:|--:|
| Unspoiled | 0 | 0 | 0 |
| Hides cedar from every order | 144 | 225 | 228 |
| Hides cedar while any size is claimed on that side | 64 | 94 | 99 |
| Skips a whole level if some of it is claimed | 15 | 32 | 32 |
| Skips a venue where a colleague rests within the limit | 4 | 8 | 8 |
| Has every order pay for speed unasked | 3 | 3 | 3 |

**The new check catches all five, and never counts fewer.** But it barely notices the last, so a clean audit is weak evidence that no order pays for speed. Scripted tests must hold that.

| Excuse | Verdict |
|---|---|
| An earlier order may have held the size | Right in kind, but **wider than the rule.** It counts all that order's unsent size at each price and venue that it could use, even if it held nothing. Above, it hid 8 of 370 findings. |
| A child that later failed had claimed it | Right, since claims are firm. **Wider than the rule:** the claim counts for the feed's lag, 100 ms, the jitter and two of the venue's longest round trips. Above, it hid one finding. |
| A share waited for a silent venue or a new colleague, and then did as well | Right, and bounded by what the share filled. Cancels and queries count towards a silence even if they were answered, so a healthy venue with no new child can seem silent. Above, it hid nothing. |
| The order gave `payForSpeed` | Right. It comes off each contract's loss, and does not excuse ending short. |
| Less than the venue's step was left | Right. |
| The size was behind a colleague | Stricter. Size that was surely ahead now counts. |

The excuses for holds, for claims and for a share that waited for a child [have since been narrowed](holds-in-the-audit.md#narrowing-the-excuses).

| Test | What had changed | Verdict |
|---|---|---|
| `PriceCheckTest` | One finding went, and four cases now start their child 190 or 200 ms earlier. | Different by design: those claims are now firm, so the cases use claims that have lapsed. Each new excuse has a near miss. |
| `SharedLevelTest`, the set-up of several cases | The level now shrinks first. | As strict. Only a level that has shrunk is in doubt, and the assertions are the same. |
| `SharedLevelTest`, a move's claim and an earlier order's second try | The later order no longer waits if it has dearer size to take. | Different by design, and as exact. An expected failure now passes. |
| `doubtsOverLaterChildrenDoNotKeepAnOrderWaiting` | It expected 0.51, and now 0.50. | Right. Its first form required the wrong answer of seed 44160060. |
| `RoutingTest` | It waits 5 ms before the refill. | Its assertions are the same, but it no longer covers a refill that shows at once, while the earlier order is still waiting. The 5 ms have since been removed, and a new case covers that order. |
| `TradersChoiceTest`, `PriceFirstTest` | The first gives each refill a new price. The second's wait for refills moved to `RefillsTest`. | Different by design. |
| `ClaimsTest` | Its model lost the turns of claims. | Different by design, and as exact. A new case covers holds. |
| `BestSplitTest`, `BaselineTest` | The first gained a seed, and the second did not change. | As strict. Of the first's seeds 0 to 4,999, 1546, 2800, 3101 and 4169 failed, and [have since been fixed](firm-claims.md#a-child-that-reaches-past-a-doubt). |

A seed takes another course whenever plans change, so a later pass proves little. These findings were each traced.

| Finding | Cause | State |
|---|---|---|
| Campaign seed 30 at e0868733 | [A false alarm](holds-in-the-audit.md), by its author's account. | Excused, with a test. The reviewer did not replay it. |
| Campaign seed 12 | A false alarm. The share that waited paid less than birch would have cost. | The same records now pass. |
| Campaign seed 44160060 | The router ended an order short, beside a colleague's child that was rejected and sent again. | Fixed by 7fdb9662. A scripted copy of the case ends short without that commit, and sends its child with it. The old records still fail. |
| Campaign seed 183 at f0a55400 | [A fraction raised a whole child's price.](bugs/fraction-raises-a-childs-price.md) | Fixed. |
| `BaselineTest`'s seed 44 at f0a55400 | A false alarm. An earlier order's child had claimed the size, but the venue's record has no end for that child, and `PriceExcuses` counted only those that have one. | Fixed. The same records now pass. |

## The simulator

| Check | What had changed | Verdict |
|---|---|---|
| The closing check of holdings | It compares the holdings that either archive names, for every pair of trader and contract. | As strict. It reads the raw rows, and a test plants a holding that nobody traded. |
| The simulated operator, seed 11005270 | It goes on reading the status after any vouch. | Right. It does only what the status says, and `not-recovered` is unchanged. |
| `last-word-undone`, seed 11007501 | It is not raised if most of the shard's clocks were wrong and one was slow. | Looser, but only by what 0.4.0's promises already assumed. The draw is unchanged. |
| A stop after a cancel by hand | Any stop passed once some child had been cancelled by hand and any fault had followed. | **Looser than needed.** Since 1ffdb617 the stop's alert must name that child, which the reviewer read and found right. Later stops in such a seed are still not judged. |
| `OpenSeedsTest` | Neither seed is expected to fail. | Both first passed by another course, which proves nothing. Each bug has since had a fix and a scripted test. |
| `correction-invented`, and the audit's sums | They count in hundredths. | As strict wherever a venue trades whole contracts. |

## Tests

| Test | What had changed | Verdict |
|---|---|---|
| The conversion to hundredths, 345694e7 | 541 hunks of tests. | A script undid the conversion, and 525 were then the same. The other 16 were read, and are right. A bound that was wrongly left unconverted would not show this way. |
| `everyShardHasStoppedWhenAnAcceptedLossIsAnswered` | Its first form counted children at the venue, and its second only read health. | **Looser.** It now does both. |
| `ordersThatOnlyTheLeaderKept...` | The others now copy those orders. | Stricter. The old answer is still required when one is down, and both cases count the children. |
| `TimeChecks`, `CommittedAnswersTest` | A 410 may follow `expireAt`, as well as `enterBy`. | Different by design, and as exact. Both were then put back, [with the change itself](bugs/expired-submit-repeated-for-ever.md). |
| `ApiDescription` | The document lets answers gain fields, and the test closes each object again. | As strict. |
| `OrderStoreContract` | Rows of a new index may outlast their orders. | As strict, since it asserts what that index holds. |
| `DeskHistoryTest` | It no longer compares the index of symbols field by field. | As strict for a missing or wrong entry, since it asks about every symbol. |
| `BadInputTest`, `FloodTest` | One call takes parameters now, and a refusal has a code. | As strict, with more cases. |
| `BestSplitTest`, `ModelVenue` | A taker may share a price with the desk's child, up to the size ahead of it. | Different by design, and as exact. Two seeds are added. |
| `CommitTimingTest`, `OneChildsTroubleTest` | The first moved to `LateChildrenTest`. They allow two commits for eight, and two tries for three. | Stricter. |
| `PriceFirstTest`, `OwnOrdersTest`, `SpentIdsTest` | A remainder waits for refills, size ahead of a colleague is taken, and ranges are kept by length. | Different by design, and as exact. |
| `TombstoneTest`, now `SessionEpochTest`, and the tests of refused names | Epochs replace tombstones. | Each case has a twin, but for the stored names and the quota. **The promise is weaker:** a refusal binds only its own SenderCompID, so two cases no longer require that another engine's held order stays out. The changelog says so. |

### Changes after 761e8908
A second model-run reviewer, who wrote none of these, read each change beside the code that it tests.

| Test | What had changed | Verdict |
|---|---|---|
| `MovedTargetTest` | It waits for four streamed books in place of four polls. | Stricter, since each book must now have the new price. The click and what it must get are the same. |
| `HttpApiTest` | Two WebSocket routes join the calls that never succeed there, and new calls are added. | As strict. The list is still exact, and `BookWebSocketTest` and `DropCopyTest` open those routes. |
| `HttpApiTest` | The handover sends `{}` in place of no body. | **Looser:** it no longer made the call as 0.4.0 describes it. That call still works, and the test now makes both. |
| `UnknownNameTest`, `LostKeyTest` | Each gained two tests. | Stricter. No earlier line changed. |
| `WhatIsSeenIsSentTest` | An amendment to any price gets two Enters, and then the button. One test is new. | Stricter. Nothing may be saved after two Enters, where it was after one, and the amendment must still go through. |

### Expected failures that went without a fix
Commit 932c57fc unmarked four tests and fixed nothing. Three now assert the unwanted behaviour, and `ManyFillsTest`'s was deleted. The README moved all four from its known issues to its limits.
Two are wrong answers to a user: the repeat of a forgotten order trades again after a waiver, and an order that needs over 32 small bites passes a price over.
The other seven marks that went have a fix each.

## Positions
A second model-run reviewer, who wrote none of the changes, checked these, and wrote the mends. Nobody else has checked the mends.

| Check | What had changed | Verdict |
|---|---|---|
| `ContractLifeTest`, a name that was held at its end | The name may now return, where it was refused. | Different by design, and as exact: the limit shows that the new position starts at 0. |
| `ContractLifeTest` and `ClosingTimeTest`, removing a symbol | It no longer takes a result away. | Stricter. Both now require that the contract stays closed, and one adds a failover. |
| `OrderStoreContract` | It reads holdings by pages, since their index by contract is gone. | As strict, and it allows one kind of leftover row fewer. |
| `BusyFoldersTest` | It repeated an adjustment until that was booked. | **Looser than needed,** since it would hide an acknowledged change that was lost. The test reopened the folder with the seed that had written it, so the router drew the same tokens and took new changes for repeats. It now has another seed, and adjusts once. |
| `ClosingCheck` | New. It excused a close that filled after a later ordinary order. | **Looser than the promise.** The excuse is gone, and the router is fixed. |
| `PriceCheck` | It skipped `reduceOnly` orders, and every venue that had a balance. | **Looser than needed.** It now excuses only the size beyond the venue's recorded free cash or the trader's position there. One excuse is new: a venue that has been queried about, or kept back a reply to, the trader's open close. |
| The draws on seeds divisible by 3, 4 and 5 | They add results, closes and low cash. | They take no fault away, and other seeds draw nothing new. But they do thin the traffic: a quarter of the orders on seeds divisible by 4 become closes, which are refused if nothing is held, and on those divisible by 3 one contract stops in the second half. Low cash also hid a venue from the price check, until the mend above. Two seeds in five have none of the three. A seed that is kept for an old bug, and is divisible by one of these, no longer takes its old course. |

## Reboots, zones and shared limits
Another model-run reviewer, who wrote none of these changes, checked them later. It wrote the mends, and nobody else has checked those.

| Check | What had changed | Verdict |
|---|---|---|
| The simulator's `Restore` | It erased the lasting witnesses too, after six seeds had ended with no leader. | The old check was wrong there: a lasting witness shows the restore, so the shard rightly waits for `--accept-loss`. Those six seeds were not replayed, but fresh ones do that. The change was **looser than needed**, since it never tried that case. Now the witnesses first stay, and the cluster must send no child and name that step. The old checks follow without them. |
| `SharedLimitsTest` | It spread its orders out, after 1,500 at once had failed. | **Looser, and the test was right.** [The router is fixed](shared-limits.md#a-burst-of-resting-orders), and the burst is back with its bounds. |
| `OneShardAwayTest`, the kill after a power cut | It uses `rescue.key`, and is unmarked. | Different by design, and it also checks the other shard. It skips the HTTP gate, which at first refused that key. On real processes, with shard 0 restored to before a revocation, the revoked key got 503 and then 401, and `rescue.key` stopped the desk. |
| `OneShardAwayTest`, the cancel | It now requires the 503 that it was marked for. | **The wish was given up, and nothing was fixed.** The 503 is true, and [serving the cancel could serve a revoked key](desk-leads.md). The known issues list it as a limit. |
| `HttpApiTest` | A handover sent `{}` in place of no body. | **Looser:** 0.4.0's clients send none. It now sends both, and a body may be left out only where the document does not require one. |
| `HeldUpRequestsTest` | `slowDown` need not be dated. | As strict. It is a fault hook, like the four beside it. |
| `InheritanceTest` | Its set-up follows the new classes. | As strict. No assertion changed. |
| `NewcomerTest` | It only gained cases, and the one that failed was met by a fix. One new case then came to start its clock later. | That dropped the earliest moments of a restart, so it now tries both spans. |

The check of promises on real processes once reported that a FIX cancel was refused and then took effect. The router was right.
The cancel got reason 4, which says only that this message saved nothing, and the engine replayed it after a reconnection. 0.4.0's manual already says that a replayed cancel takes effect.
That check excuses a copy with PossResend, and should also excuse a cancel with PossDupFlag.

## Fractions and Kalshi
A model-run tester who wrote none of these changes compared each with what it replaced, and wrote the mends. Nobody else has checked the mends, or the last row.

| Check | What had changed | Verdict |
|---|---|---|
| `ListPaceTest`'s marked test, now a run in `StandingBookTest` | The book fell from 15,000 to 8,000, and only the audit judged the 3 s. | **Looser,** since the audit excuses a withheld report's retries and a venue's busy seconds. The book is 15,000 again, each order is timed from its last fill, and a second case has 4,000 on Kalshi's protocol. Both fail with `RecentFills` disabled. |
| `EndCheck`, on a venue that forgets rejects | An order could stay paused for any reject that the router later asked about. | **Looser than needed:** an adapter that took every reject for unclear would have passed. In the simulator, a clear and prompt reject that no fault met now excuses nothing. A run on real processes does not know all its faults, and keeps the wider excuse. |
| The campaign's fee for a listing | It was not drawn on Kalshi's protocol, which cannot state a fee rounded to a cent. | The reason is right, but it was **looser than needed,** since no seed then had a dearer market there. Such a venue now draws twice the usual rate, at the same odds. |
| `protocol: kalshi` in existing seeds | In 5% of seeds it overrides one venue's finality, rounding, busts and cancel on disconnect. | Right for that protocol, but those seeds **lost draws.** `CampaignTest` now runs them on top of its 300. |
| `BadInputTest`, `OrderEntryTest` | A size of 1.505 is refused in place of 1.5. | Different by design, with the same bounds. `FractionsTest` refuses 1.5 where no venue trades fractions. |
| `AdaptersTest`, `BestPriceTest` | The first has new cases, and the second expects a new column. | As strict. |
| The referee in `Fees` | It counts hundredths and knows the rounding of cash. Its random schedules leave that rounding out. | As strict: it draws the same four roundings as before. `CashRoundingTest` has a referee of its own for cash, but the planner's properties do not draw it. |
| The price check, seed 45160015 | The tester's change: a remainder below the venue's step is no shortfall there. | The router was right, since 0.92 cannot trade on a venue of whole contracts. `PriceCheckTest` still fails that remainder on a fractional venue, and 1.92 on any. |

**Campaign seed 79 is cured, and did not merely move.** Its fix is 5d9b9439. With only that applied to e0868733, the same child has the same course to the microsecond until 4.705 s.
Its cancel then reaches the venue at 4.707 s, where it had come at 6.753 s.

## The mends, checked in turn
A further model-run reviewer, who wrote none of this, read the mends of the last three sections and compared each with 761e8908. It planted no faults. The tests named here passed at 8c2546cf, and `BusyFoldersTest` and `PriceCheckTest` too, but it ran no campaign.

| Check | Verdict |
|---|---|
| The simulator's `Restore` | As strict. Every old check still runs, after a second restore without the lasting witnesses, and a child sent in either part fails it. |
| `SharedLimitsTest` | New. The burst of 1,500 is there, with a lower and an upper bound. |
| `NewcomerTest` | Stricter. No earlier line changed. |
| `HttpApiTest` | As strict. Only the two calls whose body is optional may leave it out. |
| `ConsoleTest.aRevokedKeyIsSignedOut` | As strict. The list of links is still exact. |
| `AuditFilesTest` | New, and stricter than its first form. Its full disk is now one byte under the real bound. |
| The seed in `ReleasedFolders` | As strict. No assertion changed, and new changes no longer pass for repeats. |
| `ClosingCheck` | New, and stricter than its first form. It was **looser than the promise:** it excused any bust after the close was sent, so a resting close that was never withdrawn would pass. It has [since been tightened](closing-and-cash.md#what-the-audit-excuses). |
| The excuse in `SizeCaps.besideCloses` | **Looser.** Any query about the trader's open close excuses that whole venue, however old it is and even if it was answered. It should need a query or a cancel that was unanswered during the order. It has [since been tightened](closing-and-cash.md#what-the-audit-excuses). |
| The two rows in `PositionCommandsTest` | Different by design, and as exact. 40 at 0.25 cost 10.00, and the next day's 88.25 less that cost is 78.25. |
| The lost fill in `StandingBookTest` | Stricter, since the old test was expected to fail. It times only the orders that filled whole. |
| The excuse in `EndCheck` | As strict on every venue that existed before, since only Kalshi's protocol forgets rejects. It is still wide there on real processes. |
| Kalshi's fee and the extra seeds in the campaign | As strict for the 300 seeds. **Slightly looser** for the 120 with an `enterBy`, which got no extra seeds for those that now speak Kalshi's protocol. Each time to enter by has since had 30 seeds without that protocol. |
| `PriceCheck.endedShort` | As strict. For whole sizes the new condition is the old one. |

## The cycle, floods and starved routers
Another model-run reviewer, who wrote none of these changes, compared 761e8908 with 8c2546cf.

| Check | What had changed | Verdict |
|---|---|---|
| `BatchingTest` | Gaps and naps became cycles and turns, and three tests are new. | As strict. But its bounds follow the defaults, so it did not object when the longest gap grew from 2 to 3 ms, and a turn from 0.4 to 1 ms. |
| `FloodsEndTest` | Its expected failure is unmarked, and its model gained dismissals. | As strict: the rates, the patience and the bound are the same, and an order in doubt ends only on a final answer. **The model is kinder than a real leader,** since a dismissal needs no commit, never fails, and is assumed to cost a 25th of an order. So it does not show that a real flood ends on five cores. The model [has since gained those costs](#after-34b47bb2). |
| `FloodTest`, `OrderQueueTest` | Each gained a test. | Stricter. |
| `ThrottleTest` | Its counts follow a window that moves faster, and two tests are new. | Different by design, and as exact. **One promise is weaker:** a far leader was always given 64 orders at once, and now gets 200 a second, which is 8 at the old test's delay of 40 ms. |
| `FailureDetectionTest`, `StarvedRouterTest` | The first only gained tests, and the second is new. | Stricter. Two of their tests failed for a while, and were met by changing the router alone. With strain turned off, two of the first's new tests fail, as they should. Neither times [the pause of a leader that is still overloaded](elections-under-load.md#what-it-costs-a-failover). A later test does. |
| The campaign's starved leader | New. `FaultRecord` counts it as a pause. | No other fault gains an excuse. It excuses what any fault does for 3 s after its start and its end, and a child that is held up meanwhile. The router still counts towards a majority, so it excuses less than a pause. The price check does not hold an order to its full size in that time. |
| `SetupGenerator` | It draws turns in a cycle in place of a nap, and also the followers' pace and the hold of ends. | As strict. A rest can now be 1.7 ms, where a nap was at most 1. Seeds with a burst may now flood sooner, and dismiss at once. That draw and the starved leader's shift later draws, so a seed that is kept for an old bug may no longer take its old course. |
| `lab.load` | It writes requests as bytes, once they have a connection. | Cheaper, and no kinder. It sends the same headers and bodies, and its timing, patience and repeats are unchanged. |
| The JVM options of the load and the venues | Their hot code is optimised, and the load's compilers are no longer niced. | Cheaper, and no kinder. No older scenario's settings changed. Where all share the cores, part of a gain over 0.4.0 is theirs, and not the routers'. |

## Refills

[The next section](#after-34b47bb2) gives a reviewer's verdicts on both tests.

| Test | What changed |
|---|---|
| `RefillsTest` | Its times follow the new rule, which has no cap. One case finds 2,500 where it found 5,000, so that its time is still up within the test. |
| `ReasonsTest`, a standing order that keeps finding a little size | Each refill is given 30 ms for 2, since small pieces are now gathered. Its assertions are the same. |

## After 34b47bb2
A model-run reviewer who wrote none of these changes compared each with what it replaced. It wrote the mends, and nobody else has checked those.

| Check | What had changed | Verdict |
|---|---|---|
| `FaultRecord`, after seed 44830038 failed | A shard with no working majority counts as away until it hears every router in use. | The old check was wrong. Those disks could be copies from before a move, the newest log could then be on any router, and the manual promises the wait. The seed was not replayed. |
| `lab.load` | Each floor dials from its own loopback address. | No kinder to a router, which only logs the address. But **it flatters a comparison with 0.4.0,** whose own load runs out of ports in a storm of reconnections, and then takes cores from the routers. |
| `FailureDetectionTest`, three starved routers | A new case's 1,000 ms became 800 to notice and 700 to elect, after it had failed. | **Looser.** Such routers must bear a pause of 500 ms, and their election takes about 500 more. The bounds are now 750 and 550, and the 1,000 is back, and [now passes](elections-under-load.md#asking-the-machine). The other two cases are stricter. |
| `FloodsEndTest` | Its model has connections, commits and lost verdicts, and its costs are fitted to a real run. | Stricter, and a new test requires it to be no kinder than that run. It imitates `Dismissals`, which only `FloodTest` runs. |
| `FloodTest` | A first attempt may be dismissed too. | Different by design, and as exact. An order that was refused before dismissals began must still enter. |
| The price check's holds and claims | Both excuse less, but the claim of a child with no end in the record now counts. | That is right, since a router cannot know that the child will never end. The claim lapses as soon as any other, which a test shows. |
| The price check, after `sick-venue` seed 7731902 failed | The claim of a child that filled over 2 s later counts too. | The old check was wrong, since it excused that claim only if the child then failed. No size counts twice, and a partial or lapsed claim still fails. The seed was not replayed. |
| `StateCheckTest`, after it failed | It waits until all replicas have applied one entry before it changes their ledgers. | The old test was wrong, since it made a real difference itself. No assertion changed. `FinishedOrdersTest` also failed, and only the router changed for that. |
| `ArchitectureTest` | `RocksLibrary` may touch real files. | As strict. It was split from `RocksTables`, which may. |
| `SizeCaps.besideCloses` | It excuses only while the close is unanswered. | Stricter, except that any rate-limited request had become an excuse. Only a query is again. |
| `ClosingCheck` | A bust is excused only until the close could have been withdrawn. | Stricter. |
| `HoldingsCheck` | Unchanged, but new orders make no holdings. | **It compared empty tables.** It now fails on any holding. The campaign no longer tests the copying of holdings, which only an upgrade needs. The archive's scripted tests do. |
| `IdleOrdersTest` | The resting order no longer slept before the claim, since it now goes first. | **Looser.** With rounds no longer started by an offer, every test in `core.lead` passed. A new case fails then. |
| `RoutingTest` | A claim no longer had to outlast 5 ms of a lagging feed. | **Looser,** and needlessly. The wait is back. |
| `KeptAlertsTest` | It is given each alert's kind. | **Looser,** since nothing checked a real bust's or settlement's kind. Two tests now do. |
| `VenueAwayAtStartTest` | It ignored the new alerts of failed logons. | **Looser than needed.** It counts them. |
| `FractionsTest` | The split of 31 and 69 became 30 and 70. | The old answer cost 0.26 cents more. One new row gives up 3.1 cents by design, to keep a whole child's price 11 cents lower. |
| `RefillsTest`, `OwnOrdersTest`, `DeskEditorTest`, `BatchingTest` | Their figures follow longer waits, a crowd that returns whole, steps of 100 rows and a longer cycle. | Different by design, and as exact. An upload now uses five times as many of the desk's 10,000 lines of history. |
| `ReasonsTest` | It waits 30 ms for each refill's child, in place of 2. | As strict. Its 600 children meet a cap that counts children, and not time. |
| `FixRecoveryTest` | The empty mass status names a known contract. | As strict, and a new test refuses the unknown one. |
| `BestSplitTest`, `DeskForkTest`, `CampaignTest`, `AdapterContract` | Two marks went, and cases, seeds and assertions were added. | Stricter. |
| `RoamingSocketsTest` | A held-up child must be written at once, where it had to be dropped. | Different by design, since order sessions no longer change threads. |
| `SystemdTest` | `RebootSignsTest` replaces it. | Different by design. The answer only decides whether a witness is left with a peer, and either choice is safe. |
| `SetupGenerator` | It draws scarce sessions, and sockets that change threads. | No draw went, and none shifted. No scenario's settings changed. |
| `PositionCommandsTest` | The reviewer's own change: booking an undone id again must be refused. | The old test required a success that booked nothing. The position must still be unchanged. |
| The outside check's 410 | Also its own: an order with no `enterBy` may get one with the code `dismissed`. | The manual promises that answer, so this was a false alarm in waiting. Such an order must now never enter. |

## After dc6359e3
A model-run reviewer who wrote none of these changes compared dc6359e3 with 51909726. It judged by reading, and planted no faults. It wrote the mends, and nobody else has checked those.
No scenario changed, and nor did `lab.load`, so the traders of `ten-desks` move between routers as they did.

| Check | What had changed | Verdict |
|---|---|---|
| `EndCheck`, after `sick-venue` seed 7731914 failed | It excuses the time between a venue's reading a cancel and its engine's taking it. | The old check was wrong, since it charged the router for the venue's queue. Both times are the venue's, and the excuse ends with the child. A late cancel, a late repeat and a needless one still fail. |
| The report's `elections` | It counts elections that were won, and not the rise in terms. | As strict for the target of none, because each shard's last term counts if it rose at all. A comment now says that the target relies on that. Counts above 0 cannot be compared with those of earlier reports. |
| `BotSessionTest`, mass cancels past the bound | Two tests replace one, since none is refused now. | Different by design, but **looser than needed.** Only one of 10,000 answers had to be an acceptance, no new cancel followed the outage, and nothing showed that reading went on. All three are checked now. |
| `LedgerFront.ready` | It is false while the fake cluster is down, where it was always true. | As strict, and closer to a real front. |
| `RoutingTest`, a claim and a lagging feed | The refill goes to the order that came early, which now waits for it. | Different by design, and as exact. No child may leave during the lag, and only one afterwards. |
| `DeskHistoryTest` | Rows stay for 64 revisions, where they stayed for 16. | Different by design, and stricter, since it tries both sides of the bound. |
| `OlderOrdersFirstTest`, `FailureDetectionTest` | Three marks went, and those cases are unchanged. | Stricter. |
| `OlderOrdersFirstTest`, a child that the feed shows to have gone | Its mark went too, but its feed now dates each change, and its steps of 100 ms became 10. | **Looser.** The original still fails, and is not wrong: `FeedSession` lets an adapter deliver changes and date them later. It is back, marked, and listed as an open bug. With dates it also passes in steps of 100 ms, which is a new case. |
| `StatementTest` | It reads through `StatementReader`. | Stricter, since that is the routers' own path. No expected row changed. |
| `DailyListingsTest` | It lists 100 contracts at a time, as an upload does. | As strict. No assertion changed. |
| `ShardClientTest` | It expects 512, and not the constant that it tests. | Stricter. |
| `HostFaults` | It slows the searches' new thread too. | As strict. |
| `CampaignTest` and its draws | Some seeds gain closes among busts, a named successor or too few sessions. | As strict for the 300 seeds, since those with closes among busts come on top. In a plain range of seeds, 6% now have only two traders. |
| `ZoneLossTest` | New. | It does not replace the real run that failed. The real run that passed had 20 traders in place of 1,800, and 40 s more traffic, so it is **an easier test.** Both show only that orders end once a majority is back. |
| The venues | An event can lower the number of sessions. | No kinder. |
| The outside client | `--basic-terms` is gone. | As strict by default. It can no longer drive 0.1.0. |
| `FewSessionsTest`, `LostHistoryTest`, `MoveTest`, `ReadinessTest`, `StalledRouterTest`, `RenamedTypesTest`, `TombstoneReplayTest` | Helpers were moved or renamed, and cases added. | As strict. |
| Campaign seed 55200016 | The router changed, and `MoveTest` gained a case. | No check changed. |
| Campaign seeds 61002781, 61002788 and 61004214 | Nothing changed, in the routers or in the checks. | They are listed as open bugs. All three pass at b6de88ff, with no fix aimed at them, so they have probably only taken another course. They cannot serve as marked tests. |

Five lines under "What no router can prevent" moved to the limits, because another design could avoid them. They follow from keeping FIX sessions on shard 0, saving revocations on any shard, giving each shard its own session at a venue, and freeing a refused ClOrdID at once.

## Claims of held-up children

The audit's price check now counts [the claim of a child that filled late](bugs/audit-ignores-a-held-up-claim.md). A second reviewer read this and found it right. The claim must still come first and not have lapsed, and only fills too late for the other excuse are added.

## A replaced router's recovery

The simulator's record now [dates it from when the old machine stops](bugs/late-fills-with-no-working-leader.md), if that kept the number. The next section has the verdict.

## The last changes
A model-run reviewer who wrote none of these judged them by reading. It planted no faults and replayed no seed.

| Check | Verdict |
|---|---|
| `SimRouter.oldMachineGone`, `FaultRecordTest` (1246236c) | Right, since the old record counted a voter that had not been admitted. The test bounds the excuse on both sides. **Slightly looser than needed:** it asks only whether the new machine lacks an identity, and not whether the old one was the cause. The stop then counts as a fault too. |
| `FixBotTest`, `LedgerFront.confirmDesk` (9daeaa90) | Right, and as exact. The old test required an open contract to be called unknown. The fake now fails with no leader, which is harsher. |
| `BotSessionTest` (b6de88ff) | Stricter. Every old assertion stays, and the mark accepts only the promise's own failure. |
| `OlderOrdersFirstTest` (920a7ec1) | Stricter. The restored case has the original's steps and assertion. |
| `ConnectionRoomTest`, `SpareConnectionsTest` (4e0d92e9) | The limits and statuses are the same, and four cases are new. **Slightly looser than needed:** a helper now lets any answer lack `content-length`, where only a 101 needs that. |

Both were tightened in 291ffa6e. The old machine's stop counts only if it had a link to a running peer that had not admitted the new one, and only a 101 may lack `content-length`. Nobody else has checked these mends.

### Two seeds, and the promise checker
Another model-run reviewer judged these by reading. The changed checker was not kept, so its verdicts rest on [its description](promise-check-of-0.5.0.md#the-method) and on 0.4.0's checker.

| Check | Verdict |
|---|---|
| `SubtractedTwiceTest` in place of seeds 62001043 and 62002573 (b1cd3a06) | As strict for both bugs. Each case requires one child, at the better venue, and has a passing twin that differs only in the cause. The seeds' other orders are no longer audited. |
| P59 expects `"none"` | As strict. It is the changelog's new form of 0. |
| A 410 with no `enterBy` must be `dismissed` | Different by design. As described, it does not also require a flood. |
| P38 reads `correctionsBefore` | Right. It mends [a known false alarm](fault-checks.md#two-false-alarms-of-the-testers-checker). |
| A restore takes its routers from the placement | Stricter, since a slow router no longer escapes it. |
| Decimal sizes, and 48 contracts | A larger workload. Confirming the opposite listings first leaves an unconfirmed one untested. |

### The last fixes
A model-run reviewer who wrote none of these judged them by reading, and [tried some on real processes](promise-check-of-0.5.0.md#the-repeat-after-the-last-fixes).

| Check | Verdict |
|---|---|
| `LostHistoryTest` lost an assertion (02ca789f) | As strict. That line required the bug, a second trade. It also showed that the order was a skipped one, which the new refusal's text now shows. |
| The two mends above (291ffa6e) | Both are stricter. |
| `RescueKill` (b1d0c360) | Stricter, since it only adds a story. It judges no kill if the shard gets no leader, and is never drawn together with scarce sessions. |
| No shortage of feeds in seeds that add routers (90c462b3) | **Softer.** A real router refuses that only if `feedSessions` is set, and by default it is not. |
| That draw restored (4baf9ac3) | As strict as before. The simulated operator asks for more feeds only on the move's own advice, 15 s after the faults. Stories now wait for the operator to lift an earlier kill, and a lift that never ends is a violation. |
| `FewSessionsTest` and `ScarceSessions` (212dd514) | Stricter, but `RescueKill` lost an eighth of its seeds, and children that ended could hide as many that a kill had missed. 4baf9ac3 mended both. |
| `OlderOrdersFirstTest` (b26ff720), `RoundedFeeTest` (b4ae77c6), `SubtractedTwiceTest` (27c68a57), `VenueAwayAtStartTest` (b504330e) | Stricter. They gain cases or assertions. |
| `read-went-back` after a lowered retention (3ad7a5d1) | Right, and narrow. It allows only "not found", for an order that has been final for longer than the retention. |
| Two excuses in the price audit (998b2f9d) | Looser, but [rightly](bugs/three-more-prices-passed-over.md). Both rest on the records alone, and no case that must fail was changed. |
| `LeaseTest` (a5bb995a), `TlsTest` (90f1fe2a), `ShardClientTest` (1bc02a17) | Stricter. They gain cases, and their old steps only moved into shared methods. |
| A case of `ConnectionRoomTest` removed (062265b3) | It tested a design that the same commit withdrew. Two cases test its successor. |
| The load's traders (4a86c246) | Kinder, and wholly taken back by c9821b03. |
| Only the quick compiler for venues and the load on up to eight cores (c00bb883) | The traffic is the same, but routers get more of the CPU. Timings on so few cores cannot be compared across this commit. |
| `ProbesTest` (e7baa092) | The assertions are the same. **Slightly looser:** only the cases without TLS still show that two probes are enough to move a connection. |
| `KalshiRunTest` (80cc0c64) | It now fails without its fix, which it did not before. **Looser than needed:** it allows 224 of the limit's 225 reads, which would leave a list no room. |

The reviewer also asked whether any of the known issues' limits was a wrong answer with a fix left to try.

| Limit | Verdict |
|---|---|
| An undated repeat trades again if its venue was waived | **It had a fix,** wherever something else shows the loss. On real routers, all 100 such repeats entered again. Since b504330e none does. Since a830fa95 it is enough that another shard shows the loss. |
| An order that needs over 32 small children | The reviewer first called it a wrong answer, and withdrew that. It is the documented rule, the order says truly why it stopped, and [four fixes](bugs/level-taken-whole-or-not-at-all.md#the-bound-tried-again) gained no surplus. |
| Another firm's size passes for the desk's own | It is a trade-off, and a router could prevent it by waiting. |
| A late FIX cancel ends a later order of its name | No answer is untrue, but `fix.md` said that this never happens. That is mended. |
| The others | Each is a true refusal, a delay, or two histories that look alike. |

## Changed copies of the staged cases
The copies are not kept, so each change is given here.

| Case | Change | Verdict |
|---|---|---|
| Those that use `limit_trader`, and `export_of_the_past_ends` | They clear a limit with `"none"` in place of 0. | As strict. Only the set-up or the clean-up differs. |
| `adapters_exception_stops_no_router` | Its adapter gains `sizeStepHundredths()`, which asks the sample adapter. | As strict. That is the changelog's upgrade step. |
| `final_refusal_ends_the_doubt` | As [for 0.3.0](changed-checks.md#changed-copies-of-the-testers-scripts). | As strict. |
| `mass_cancel_starves_no_new_order` | A second process sends the cancels, 200 batches at a time, and repeats those that are refused. All 60,000 must be accepted. | Stricter than 0.3.0's copy, with the same probes and bound. |

The copies of the adapter's case, of the final refusal, and of the cases that use `limit_trader` passed in one run each. Those of the export and the mass cancel were not run.

## The staged cases
123 of the 159 cases ran at f4290a47, on a machine with three or four times as much work as cores, and 122 passed at once. They include all 17 of H to L.
`random_books_get_the_best_split` failed twice, and in the same way on 0.4.0, and passed in a third run when the load had fallen. The cluster's first order has 100 ms to work, and in the run that was kept the venue took 200 ms over its first child.
These did not run, for lack of time: A11, A13 to A19, most of B, all of F but F11, and G6.

After the later changes to routing, the fronts and recovery, 124 cases ran with the changed copies, two or three at a time on three cores, and all passed. They include every case of rank 1.
All of B, E, H, J, K, L and R, and D1 to D6, ran at 0ab3321b. A1 to A10, C1 to C12, F1 to F4 and G1 ran at 6e706bf1.
These 35 did not run, for lack of time: A11 to A19, C13 to C17, D7 to D12, F5 to F12 and G5 to G12.

H1 was started twice. The first time, `up` exited before the case began, because a router's FIX port, 11336, was in use. `Ports.take` tries a port and releases it, so another program can take it before the router listens.
The kernel still showed a closed connection to that port, though the router had never listened there. The program was not identified. A browser test's chromedriver is the likeliest, since one was listening on another low port a minute later. A local cluster now starts again on other ports when that happens (`TakenPortTest`). A router that is restarted later keeps its ports, and can still lose one.

## All the staged cases
All 17 cases of H to L passed at b4ae77c6. All 159 then ran once at 5929def2, four at a time, on a machine with four or five times as much work as cores. They used the changed copies, except that of the mass cancel. **157 passed,** and neither failure was run again.

- `mass_cancel_starves_no_new_order`, in its original form, saw 3.1 s with no acknowledgement, against a bound of 1 s.
- `random_books_get_the_best_split` failed on the cluster's first order, which filled 2 of 40 in its 100 ms. It has failed on that order under load before, also on 0.4.0.

`mvn verify` on two cores was started three times. Two failed on a main whose `StandingStateTest` was broken until 3a01bb31. The third was stopped in the lab module, with no failure so far, to free its cores.
