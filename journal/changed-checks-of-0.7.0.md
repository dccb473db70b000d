# Checks that changed with release 0.7.0

A check may be replaced only by one as strict. A model-run reader who wrote none of the changes read every changed line of the existing tests, the audit, the simulator, the simulated venue, the outside check and `.ci/run`, from 4ab8474e to 7c4ec607.
No scenario changed, and no draw of the campaign was narrowed. The reader wrote the mends below, and nobody else has checked them.

## Weaker, and the product fails the strict form

Each strict form is now [a marked test](tests-of-known-bugs.md).

| Check | Verdict |
|---|---|
| `RandomRestoresTest`, once `RandomRepairsTest`: freed names | The old test held sizes and cash to be right after a name was freed. The new one skipped both. [They differ in 49 of 100 histories](bugs/pick-after-a-freed-name.md), always with an alert, which spoke only of costs. `DeskCopiesTest` has one such case, and checks its size. That is now fixed, and both tests compare sizes and cash again. |
| `EarlyWithdrawalsTest`: bursts | The new test began at 10 messages a second. At two, no child left, because the scripted venue never answers polls for corrections and their repeats took every message. Without those polls it passes, as do four and seven. At one, three and five, [a cancel left late](bugs/query-takes-a-cancels-message.md). That is fixed, and the mark is gone. Eight bursts, too short for any cancel to follow, must now send no child. |
| `StreamGapTest`: a plain cursor | The marked test lost its mark by gaining 30 s between the backup and the restore. That is the new rule, and stays. The old form still fails, as the known issues say, so it is back with its mark. |

## Weaker, and tightened

| Check | Verdict |
|---|---|
| The audit's new excuse, `venueStalled` | Each stall of 1 to 400 ms excused 3 s more, and stalls follow each other within about half a second, so it excused whole runs. A late end or fill is now excused only for the stall itself. The checks of price keep the 3 s. The 61 seeds up to 800, and from 1,001 to 1,010, that stall a venue all pass. |
| The simulated operator who reopens | Once it had seen any cause, it excused every later hold. It now forgets before `LongOutage` strikes, and the 35 of those seeds with a short outage pass. During trading, and after a restore, one cause still excuses later holds. |
| `run` plays that operator | It reopened silently, so a scenario could not show that a minority's loss had needed an operator. It now says so and sets `reopened`, which `LabCommandsTest` holds to be false. |
| `RandomRestoresTest`: traders | It left out traders' rows whenever a shard's version differed, so a shard that failed to catch up excused itself. They are now compared after every catch-up, and switches exactly. After a pick, only keys and roles may differ. |
| The same test: contracts that an alert names | It skipped whatever the router's own alert named. That must now follow from the dropped revisions. Where an adjustment was only undone, sizes are compared again. |
| `InheritanceTest` | It ignored every bequest that only a recovery may use, in all six cases. Four must again get none, and one must get exactly that. |
| `TwoHistoriesTest`: two marked tests | `RestoredRetiredRoutersTest` replaces them under the new rule, but froze the added routers for 30 s longer. The short freeze is back beside it, and no child reaches the venue. That is one course of events: [a moment of trading](long-outages.md#what-is-left) is not ruled out. |
| `KalshiFaultsTest`: a reactivation | Its three cases of lost reports and cached reads were deleted with the old outcome. They are back with the new one, and pass. |
| `HttpApiTest` excuses `pickDeskCopy` | No test compared a pick's answer, or a list that has copies, with the API's description. `ForkedDeskCallsTest` now forks a real router by two restores, and does. |

## Weaker, and left so

| Check | Verdict |
|---|---|
| `KalshiFaultsTest`: a child that reads show as cancelled, and then as resting | It was deleted with the wait for a cancel's cause. Put back, it fails: the router believes the first read, and the child is still live 30 s later. It stages a venue that takes back an end, which no promise covers. |
| Seeds that stall routers at their clocks | Each stall is a fault, which excuses 3 s, so these seeds say little about lateness. `CampaignTest` and `EnterByCampaignTest` play them on top of as many others as before, and `OpenSeedsTest`'s two draw none. |
| Tests of real processes | `awaitReady` reopens if it is asked to. A slow machine can take 30 s over a restart, so only the simulator judges whether that was needed. |
| The outside check's last wait | The client now waits for its streams' last states, where it gave them 8 s. A state that never comes still fails, and no promise sets that time. `--untimed` is off by default. |

## Rightly replaced by a new rule

| Check | Verdict |
|---|---|
| `DeskRepairTest`, three tests of `ContractEndsTest`, and one of `LastWordTest` | They tested the deleted merge. A catch-up must now give the uncut desk and books, and keeps each revision's date. `KillSweepsTest` has the switch that went on and off. |
| `DeskStopTest`, `DeskModelTest`, `DeskForkTest`, `CutOffCopyTest` | They pick a copy where they repaired, and expect the same keys, switches and money. The alert no longer lists what came back. |
| `PullOutlivesItsRouterTest`, `PullTest`, `CancelLogTest`, `LoneRouterTest`, `PullCommandTest` | A pull keeps nothing on disk, and calls the desk stopped only after its kill or 30 s. So pulls and stalled disks last longer in these tests, and a new test holds that no pull says so early. New orders must now be refused too, and three marks are gone. A pull whose router dies sooner is promised less than in 0.6.0. |
| `LeaseTest` | It reopens after outages of 30 s or more. The rest is unchanged. |
| `KalshiFaultsTest`: closes and reactivations | An unproven cancel must end its order, and leave the desk trading. A new test holds that a close which Kalshi states lets the order go on. |
| `AuditFilesTest`: a stop that runs out of time | The shortening that it tested is deleted. Every turn of writing, the last included, now stops its costly searches, and a new test holds that every line is still written. |

## As strict

| Check | Verdict |
|---|---|
| The tag `slow` | It dropped none. At 70d5a630, dry runs of the four commands with which `.ci/run` runs tests found all 533 test classes of the build between them, `ReleaseIT` included. The browser is still required, and the formatter still checked. |
| `KalshiRacesTest`, and the other marks that went from `KalshiFaultsTest` and `EarlyWithdrawalsTest` | The faults and the promises are unchanged. |
| `QuickSubmitsTest` | It waits for ever where it had a second, and now makes the crowd slow on purpose. `RequestFeedTest` holds the real second on virtual time. |
| `ArchitectureTest` | The core may also use `org.agrona.collections`, which has no I/O, threads or clock. No other list grew. |
| The simulated venue reads its clock once for each message | That mends the venue, which broke its own deadlines. The audit is unchanged. |
| `StateCheckTest` | The leader's look-ahead ledger, and the simulator's second ledger, get what its committed one does. The fault and the assertions are unchanged. |
| `BestPriceTest`, `DeskCommandsTest`, `HttpApiTest`'s stuck order | They find a resting child where they assumed its number, and assert the same of it. |
| The console's tests | Two end their fault themselves, where it lasted 6 s. Two no longer click a button, since the page now asks by itself. |
| Versions of formats, `EntrySlicesTest`, `RecoveryRoundsTest`, `KalshiFeedTest`'s adapter, `CampaignTest`'s split | They follow new constants and names. The same seeds run, and more. |

## Changes after that reading

Another model-run reader, who wrote none of them, read these.

| Check | Verdict |
|---|---|
| `EarlyWithdrawalsTest.norAtTheLowestLimits` | Rightly replaced. A child that lives 400 ms at one message a second cannot be cancelled in time, so the test now demands that none is sent. Every other burst must still send one, and none may be late. |
| `otherChildrenWaitForReservedCancelsAndThenLeave`, which is new | Its wait for the other children went from 20 s to 60 s after it failed. Its check of late cancels is untouched, but the 20 s had found [a real delay](bugs/query-takes-a-cancels-message.md), which is now among the known issues. |
| The console's `HeldChangeTest` | Stricter. One refusal became four, and each must leave exactly one saved order. |
| The console's `ShardDownTest` | Rightly replaced. "Nothing was killed" could be false, and the advice to pull is still required. |

A third, who wrote neither, read the two that `e1c59e2e` changed.

| Check | Verdict |
|---|---|
| `ApiDescription` repeats a call after an unexpected 504 | Weaker, and tightened in part. Any call could have answered 504 three times on a healthy cluster, in each test that uses it. Only `settleChild` is now repeated, and every other call is as strict as before. Demanding an election for that repeat was tried, and [failed on its first run](bugs/election-outlasts-a-settlement.md). So a settlement that always needed a repeat would still pass. |
| `OrderCostsTest`: the rush's budgets | Weaker, and left so. Four rose by 6.5% to 10%. Children may now be 17% above the cheaper of the two worlds that were seen, and 5.5% above the dearer, so a real rise of 10% can hide behind a lucky draw. The old budgets failed a change that added no work to an order, so they were wrong too. `desk-peak` has the opposite fault: its budget for children is under 3% above one world's count. The mean of several worlds would mend both. It has not been built or timed. |

A fourth, who wrote none of them, read the checks that brokers changed in `735b6971`, and the mend in `dc8970fc`.

| Check | Verdict |
|---|---|
| `BadInputTest`'s refused role | Rightly replaced. `broker` is now a role, so the test sends `boss`, and still demands 400 and the whole list of roles. |
| `DeskCsvTest`'s row for `broker` | Rightly deleted, but it was the only row that held a sheet's whole list of roles. The row for `boss` now does. |
| `ApiDescription` repeats only `settleChild` | Stricter than what it replaced, and weaker than 0.6.0's for that one call. The last answer must still have the expected status and fit the description. The 504 is a true answer that says to repeat, so this stands. |

A fifth, who wrote none of them, read those that came with icebergs, slices, stops and the loss limit. Nobody else has checked that reader's mends.

| Check | Verdict |
|---|---|
| `ReleasesTest` | Rightly replaced, and stricter. The old tests let a leader release any size at any time. The ledger now caps it by the slices, and the same stories are told at times when the size is due. Three tests are new. |
| `slice-early` left out rejected and lost children | Weaker, and tightened. Seed 720049 fails the first form at `8e0091f5`, with 45% of orders having each term. The check was wrong: a child was read 1.1 s after it was sent and rejected as too late, when younger children had rightly filled the order. Seed 720063 passed with shares of 30% and 45%, so its failure was not seen. Leaving such children out also hid any early child that was rejected. Each now counts, beside the fills of older children. |
| `slice-early` stops once a shard lacks a majority of right clocks | Needed, but wider than it need be, and left so. Slices follow the log's time, which a fast clock moves on for good. The excuse also covers the other shards, and errors of any size. `WorkedOrdersTest` draws no wrong clocks, and the other two checks have no such excuse. |
| `RandomHistory` turned a third of its `SetLimits` into `CountLosses` | Weaker, and mended. Limits are drawn as before, and counts, breaches and their lifting have a draw of their own, which makes each other setting a tenth rarer. |
| `RandomRestoresTest` after a pick | Rightly replaced, by this reader. It demanded that the dropped copy's breach be lost. The picked desk must now have exactly the breaches of both copies, and every other part of a count is compared as before. The new draws also made two forks in which no operator of the kept copy had a key left. The product then lets in the other copy's, by design, and the test now allows just those. |
| `IcebergTest`: an idle iceberg may be planned twice in 3 s | Left so. The stricter form was never committed. The fault that it guards against, a look in each round, makes twelve plans. |
| `LossLimitTest` waits a second more for a breach | Rightly relaxed. The limit is promised to be checked about once a second, and the test had allowed 100 ms. |

A sixth, who wrote neither, read the two that came with added shards. A third has read the mends, as the second table says.

| Check | Verdict |
|---|---|
| `CampaignTest` lists `FORGOTTEN_SHARD_FOUND` in `RARER` | No weaker, since the event is new and no other left the list of those required. The test that the entry cites did not count the event, and now does. |
| `RandomHistory` turns some draws of `AddKey` into `OpenShard` | Weaker, and mended. About a quarter of the keys were gone. Those draws now add the key and open the shard in one revision. Its contracts still name no shard, so these histories say nothing of where one trades. |

Another reader, who wrote none of them, read those that came with one crumb for each order.

| Check | Verdict |
|---|---|
| `RoundedFeeTest` | Rightly replaced. Six tests demanded runs of crumbs, which the design has dropped. The new ones demand the exact children, and "fills no less than a smaller one" now covers every size to 180, with two kinds of bite. |
| `LimitToTakeTest` | Stricter. The limit must take one or two levels in one child, and a tighter one must not. |
| `RefillsTest` warms up with 833 for 714 | The same. Each is 5,000 divided by the orders in a horizon, which went from seven to six. |

That reader also changed two tests that new features had outdated. `StandardFieldsTest` lists StopPx and MaxFloor as read, and `DeskCommandsTest` expects a contract's `shard`.

Another, who wrote none of them, read those that `d30918f5` changed to let a replacement vote early. To judge them, that reader took out the leader's check that its archive has no gap before it calls a key new. A third has read the mends, as the second table says.

| Check | Verdict |
|---|---|
| `aRouterWithAnEmptyDiskDoesNotVoteUntilItHasTheFinishedOrders` | Rightly replaced, since the rule changed. Its successor still demands that the replica is not ready, and adds a repeat and the leader's death. It never lets a router with a gap stay in the lead, which [hid a bug](bugs/lead-spins-between-archives-with-gaps.md). `LastWholeArchiveTest` now does. |
| `aLeaderWhoseArchiveLags...` gained a 20 ms link | Weaker, and mended. With the check taken out it passed, though it failed once the old wait of 250 ms was put back: the router was already handing over, and never judged the repeat. A second repeat now finds it with nobody to hand over to, and the test fails without the check. |
| `withEveryArchiveLost...` | As strict. After a reboot it demands the archive's refusal in place of "no leader", and still counts the children at the venue. |
| `RecoveryTest`: the right disk is put back halfway | As strict as it can be. It stops at the last step of a recovery, as before, and that step is now the log's write. |
| `RecoveryTest`: no witness and no vote | A little weaker, and mended. The full disk that holds the recovery up would also stop a replica that had joined from committing. The test now demands that it is still recovering. |
| `ShardArchiveTest` checks the gap | Rightly replaced. `whenSynced` is gone, and the test still demands every order in the store. That only synced orders count for a majority has its own test there. |

The limit on added shards [fell from eight to three](shards.md#a-restore-that-forgets), and the two cases of `AddedShardTest` that stand at the limit moved with it. Another has checked that: both still stood at the limit, so they were as strict. The limit is eight again, and so are they.
`RandomHistory` now adds `DoubtHashes` to the revisions that open a shard, and draws as before. Another has read that: as strict. It takes no new random number and drops no assertion, and no shard's books depend on the flag.

Another, who wrote none of them, read those that `0c5d8f96` changed for [the limit on daily loss](loss-limit.md#under-the-campaigns-faults). A third has read the mends, as the second table says.

| Check | Verdict |
|---|---|
| The price check left out an order that ended as `loss-limit` | Weaker, and tightened. A breach explains size that was left, but not a dear fill before it, and no test held the excuse. The size that was cut off now counts as filled at the better price, and the rest is judged as before. `PriceCheckTest` has two cases that pass, and one that is caught and was not before. |
| That excuse rests on the router's word | Weaker, and mended. `LossCheck` backs it only in runs that have a limit, so in nine seeds of ten the reason was believed unchecked. There it is now `breach-invented`. |
| `LossCheck`, which is new | It took nothing away. It skipped every trader whose count had once been lifted, and now still judges such a trader's later breach by its sum and role. Its author's three planted bugs show that each violation can fire, but this reader did not repeat them, and no committed test planted one. It believes a breach's own sum and the router's marks, and misses a breach whose loss has gone by the end. |
| `CampaignTest` plays the seeds that draw the limit on top of its 300 | As strict. No other draw was narrowed. |

| Mend in `2d048102` | Second verdict, by reading |
|---|---|
| The price check judges an order that a breach stopped | Stricter. No other order's verdict changes, since both excuses apply only to the recorded ids. It is still generous: all of the size that was cut off is taken from the better offer first, so a dear fill is caught only if that offer was larger. Its three cases stand on both sides of that line. |
| A `loss-limit` stop with no limit is `breach-invented` | Stricter. It goes by the scenario's limit, so a story that sets one later would fail loudly. No test plants it. |
| `LossCheck` judges a breach that follows a lift | Stricter. It still looks for no missed or ignored breach of such a trader. `LossCheckTest` now makes each of the three violations fire, and passes the nearest innocent case. It tests the judging, and not how the positions are read. |

Another, who wrote none of them, read the other changes from `a0d4edc0` on, apart from the wire thread's. Nobody else has checked the mends.
No existing scenario's settings changed, and nor did `OrderCostsTest`'s budgets.

| Check | Verdict |
|---|---|
| The outside check accepts a 422 for a close | Too wide, and tightened. It took any 422, so a router that refused good closes passed. The code must now be `nothing-to-close`. The refusal is also false if the client had been told of a position on a venue that the close may use, and of the end of every order that could close it. `PromiseTest` has four cases. Refusals over FIX are not judged, as before. |
| The outside check does not compare the size of an order in dollars | Needed, since that size is an estimate, but nothing took its place in `TERMS_SHOWN`. Every copy must now show the amount, account and `reduceOnly` that were sent. `OutsideCheckTest` passed with both mends, in one run. |
| The audit judges an order in dollars by its amount | Rightly replaced, and tightened. Any correction excused a `filled` order that had left money unspent. A bust frees none, so now only a new price does. Seeds 1 to 30 pass with `orders.amountShare=1` and `faults.bust=0.2`. |
| What "filled" means for such an order | Looser than the promise, and left so. Both checks allow a rest that is under one contract at the limit, where the manual says the least size on offer. Neither demands `filled` of an order that has spent everything, and the manual does not promise it of one that was stopped. |
| `desk-crossed` and `NEVER_CROSSED` spare different customers | Rightly replaced. Both children must name an account, the two must differ, and both venues' own records must say that they tell accounts apart. A false account is caught against the client's record, and a trade of one customer with itself is a new violation. The price check got stricter, since another customer's child no longer excuses size behind it. |
| The simulated venue lets accounts trade | No kinder. It does so only with `selfTradeScope: account`, which is not the default. |
| A fifth of the campaign's seeds give some or all `ioc` buys in dollars | A little narrower, and left so. These seeds do not come on top of the 300, so about 13% of the `ioc` buys that had a size now have an amount, and those are never mirrored into NO or made closes. The new terms are judged in their place. |
| `SecondLedger` compares a contract's customers only with the whole state | Later, and left so. The customer's own position and the desk's sums are still compared after each entry. A wrong list of customers escapes only if it mends itself, or the run ends, before the next whole comparison. Traders' orders are compared as before. |
| `CustomersTest`: a broker's message rate | Rightly replaced. The rule changed from no limit to ten times the desk's, and the test demands that figure. |
| `StandardFieldsTest` counts CashOrderQty as read | As strict. That list also covers replacements, where the field must still be refused, and a new test holds it. |
| The console's tests reload until they are on their router | A little weaker, and left so. A console that always left a healthy router would still fail, but one that sometimes did so at its first probe would pass. No test's own assertions changed. |
| `AddedShardTest`, `LossLimitTest`, `ReleasesTest` | Stricter. Two marks are gone, a pick must now also stop the contract, and a release must keep the version of its trigger. The restore forgets 1, 3 or 8 shards, where it forgot 1, 2 or 3. |
| `Storm` and the campaign draw long tasks | Harsher. Half of `Storm`'s seeds and a third of the campaign's have them, and the rest are as before. |
| `broker-night`, which is new | It has `big-night`'s rates, market and events. But four of its venues tell accounts apart, and half of its `ioc` buys are in dollars, so the two differ in more than their customers. |

Another, who wrote none of them, read those that changed with the wire thread (`0a871cd7` to `d81ae417`, and `499b15db`). `4b2cd5fc`, `de55d2f1` and `d873622b` changed no existing test.

| Check | Verdict |
|---|---|
| `FaultyAdapter` stays on the shard's thread when it is to throw at a fence | Rightly changed, since a session on the wire thread is never asked for a fence. `AdapterFaultsTest` still demands the throw and its alert. It covers a little less: its other steps now throw only on the wire thread, though the guard is the same class on both. |
| `FloodTest` | The same. Only its format changed. |
| `ContractRowsTest` also changes the copy that it drops (`ba0563b6`) | Stricter. |
| `ShardArchiveTest`, `DirectLinkTest` | They only gained cases. |
| Campaigns stall a wire thread in one seed of five | Harsher, but the stall was missing from `faults.jsonl`, which must hold every fault. See below. |

**That reader gave the audit a new excuse, which the next table judges.** Seed 880209, on `b61ef572` with the [first fix](bugs/w1-a-stalled-shard-kept-its-sessions.md), failed `fill-after-expiry` by 38 ms on a venue that keeps no expiries. The leader's wire thread was stalled for 891 ms, and the child's cancel waited for it. The manual allows that fill while a shard is slow, and the audit already excused it for a paused or starved router. `FaultRecord` now records a stalled thread as it does those. The seed passes with the same fingerprint, and `FaultRecordTest` has a case.

| Check | Second verdict, by reading |
|---|---|
| A stalled thread is recorded as a pause (`5111be40`) | Needed, but wider than it need be, and left so. The seed needed only the stall itself, on that router's shard. The stall's start and end are each a fault, which excuses 3 s more on every shard, in the checks of price, held size, closes, late ends and late fills. That is up to 5 s of a seed's 7.5, in a fifth of the seeds, and they do not come on top of the 300. The checks of overfills, repeats, limits and fills that a venue could have prevented have no such excuse. A stall of under a second causes no handover, so it could be excused for its own length only, as `venueStalled` is. That was not built, because no campaign could be run to try it. |
| `FaultRecordTest`'s new case | It shows that the record stops growing when the stall ends, and not that the excuse stops then. |
| `FaultyAdapter` leaves the wire thread to throw at a fence | Rightly changed. Every step must still have thrown, once, with its alert. |
| `AddedShardTest.aPickThatMovesAContractLeavesOnePositionInIt` | Rightly replaced, and stricter. The old test traded at once and accepted one row of any size, although the earlier seven were missing from it. The order must now be refused until the position has been moved, and the one row must hold all 14. |

Another then narrowed that excuse and added two. The last table judges them.

| Check | Change |
|---|---|
| A stalled wire thread | Stricter. It is now a `wireStalled` line, which excuses its own length and one step's jitter, on its own shard. Children on their way are `heldUp` for that length, as before. No draw changed. Seeds 458, 820 and 880209 pass, and fail again when that line is taken out. |
| Time for a handover after a long stall | None is given, since none was needed. Seeds 1 to 330 passed without it, and so did the 595 of seeds 331 to 3330 that draw a stall. After `5636339d`, the 206 of seeds 1 to 1000 that draw one passed too. The handover itself was not timed, so a rarer seed may show a need. |
| `FaultRecordTest`'s case for a stall | Replaced, since the record changed. It demands the stall's exact span and no other line. `PriceCheckTest` and `ExpiryCheckTest` now show that the excuse ends with the stall, and the first that it spares other shards. |
| Lost packets of a feed, and of children on their way | [Two new excuses](bugs/audit-ignores-lost-packets.md), each for the time that a packet was really awaited. No campaign draws a loss. |

Another, who wrote none of them, read those changes (`80e3c8f4`, `5d965d1a`, `4887078c`) and two tightenings (`89e5b2ff`, `355fbc2e`). That reader ran nothing and mended nothing.
The new lines of `faults.jsonl` are written only when a wire thread is stalled or a packet is really lost, so no other run's verdict changes. Campaigns lose no packets.

| Check | Second verdict, by reading |
|---|---|
| `wireStalled` | Rightly narrowed. A cancel cannot leave during the stall, and the excuse now ends with it and spares other shards. Each of those has a case that fails without it. A stall lasts at most 2 s, and is excused to its end even if another router has taken over by then. |
| A stall's `heldUp` lines | Too wide, though no wider than before. They name every venue and no shard, so they also excuse another shard's late child. `stop-early` reads them too, and passes any stop that was waiting during the stall, on any shard. A stall holds up feeds only on a router with one shard. |
| A lost packet on the way to a venue is `heldUp` | Needed, but too wide. The audit was wrong to blame a child that had left in time. But the line names no connection, so a loss also excuses other shards' children for up to about 200 ms. It also takes that venue's prices out of `stop-early`, although its feed was not held. No test fails if the simulator stops writing this line, or writes it for the wrong venue. |
| `feedHeld` | Needed, and nearly as narrow as it can be. The router cannot know a price that waits behind a lost packet. Older prices, other venues and other shards are still judged, and the six cases hold both sides. The excuse is fixed at the submit, so it also covers a child that left long after the packet had arrived. `stop-early` does not read this line, and could blame the router for a held feed. |
| `FaultRecordTest`'s two cases | Both can fail. The first records the stall itself, so only campaign seeds show that a drawn stall is recorded. The second never loses a follower's packet, though its name says that only a leader's count. |
| The three false alarms that remain under packet loss | Rightly left without an excuse, and [recorded as open](bugs/audit-ignores-lost-packets.md). Why commits waited in two of them was not traced. |
| The outside check of closes, amounts and accounts | Stricter. The old check accepted any 422 for a close. The refusal must now say `nothing-to-close`, and that must be possible by what the router had told. Two new cases and three spoiled records must be caught. Any open order on the closing side still excuses a refusal, whatever its size or venue, and so does a kill of that trader at any time in the run. |
| A bust no longer excuses unspent dollars | Stricter, and the manual's rule. No other check gives an order in dollars that violation, so the new test fails without the change. Any corrected price still excuses the order, although the manual says that a price corrected down frees no money either. |

`CampaignTest` failed at `dccb1eb5` although every promise held, because none of its seeds reached `QUEUED_TOO_LONG`. That branch was in 15 seeds of 2,000 in an earlier release, and we did not trace why these miss it.
It now stands among the rarer branches, and `FloodTest.anOrderThatQueuesTooLongIsNotSavedAndItsRepeatEntersOnce` takes it on purpose. The seeds, their draws and the audit are unchanged.

A second reader judged that change (`3417ca93`), and planted bugs in `LeaderService.Queued.timeOut`. None was committed.

| Question | Second verdict |
|---|---|
| Is the replacement as strict? | Not quite, but it is acceptable. It times out 3,484 of 9,500 orders, and checks every answer and every repeat. What is lost is the certainty that a campaign takes this branch among other faults, under the whole audit. The new test has one trader, no failover and no audit. |
| A planted bug answers nothing | The test fails, since it gets `OUTCOME_UNKNOWN`. |
| A planted bug refuses the order and then serves it, at once or 2 s later | **The test passes.** In the run that we traced, the leader's check of a request's age refused each such order again, so none was saved. The test therefore shows that one of the two guards holds, and not that this one does. |
| Did the branch become rarer? | It seems so. One of 700 fresh seeds reached it, 21 times, where the old rate gives about five seeds. All 700 passed. `OVERLOADED` was in 10 of them, against 36 of 2,000 before. The cause is still not traced. |
| Could that hide an order that waits without bound? | We found no way, by reading. `OrderQueue.drain` is unchanged: it checks each order's age before letting it in, and a timer is always set while any waits. The front also gives up by itself. `c481531b` lets more orders queue, which should not make the branch rarer. Since `0a871cd7` a call can first wait on the wire thread, where the queue's clock does not run. That may be the cause, but it is a guess. |

The comment in `CampaignTest` says 3 s, but seeds that draw a burst let an order wait only 1 s.

## The last changes to the audit

Their author wrote this table. [The last section](#a-second-reading-of-the-last-changes) judges them.

| Check | Change |
|---|---|
| A stalled wire thread | Stricter. It writes no `heldUp` line. It excuses a child's late arrival only on its own shard. It writes `feedHeld` only for the feeds that the thread really reads, and only for shards that its router leads. |
| `stop-early` | Stricter for a stall, and for a packet lost on the way to a venue, which now excuses no stop. **Laxer** for a packet that a feed loses, which had no excuse. A held feed excuses a stop only if the price had reached it just before the hold, or during it. |
| A lost packet on the way to a venue | Stricter, since it excuses only its own shard. **Laxer** in two ways: it explains a resting child's late fill, and can make a venue count as silent. |
| `commitsHeld` | **Laxer,** and new. It explains a resting child's late fill, and lets a cancelled order hold size for that much longer. [The three runs](bugs/audit-ignores-lost-packets.md) that needed these are traced. No campaign loses packets. |
| `FaultRecordTest` | Two cases matched the order of a line's keys, and now match each key. Two cases are new. |
| The outside check of `nothing-to-close` | Stricter. Open orders excuse it only if their sizes cover what was held, on venues that they may use. A kill excuses none. An open order in dollars has no size, so it still covers all on its venues. |
| Unspent dollars | Stricter. A corrected price counts only by what it had added to a fill's cost before the order ended. |
| `CampaignTest` | Stricter. It demands `QUEUED_TOO_LONG` again, as below. |

### Why the campaign missed `QUEUED_TOO_LONG`

A seed with a burst pauses its leader for 1.1 s at one of the 300 tasks that follow a short pause. Orders time out only if some are queued at that task. We counted those tasks in seven seeds that queue their burst in both releases.

| Seed | 28 | 74 | 100 | 122 | 167 | 194 | 195 |
|---|--:|--:|--:|--:|--:|--:|--:|
| 0.6.0 | 83 | 0 | 42 | 20 | 228 | 166 | 0 |
| `bc7b539a` | 24 | 0 | 6 | 20 | 20 | 11 | 0 |

So the chance fell from 26% to 4%. In the three that fell most, the queue now forms after 271 to 289 tasks, where it formed after 16 to 125, and it lasts for fewer tasks. The queues are about as long as before. The fault had lost its aim, and the router had not lost its bound.
By reading, a wait on the wire thread is not counted by the queue, just as a wait in a socket never was. `LastWord.checkAge` counts both, since it goes by the request's arrival at its front.

A third of those seeds now pause when the shard's thread has put work off, which is how the queue ends a slice. That choice has its own stream, and the old draw is still made. Eleven of seeds 1 to 900 draw it. On top of `bc7b539a` all pass, and six reach the branch. Four of those six still do at `287a6194`. The whole of `CampaignTest` was not run for this change.

## A second reading of the last changes

A model-run reader who wrote none of them read each changed line of the tests, the audit, the outside check, the scenarios and `.ci/run`, from `bc7b539a` to `1a0035f7`. The staged cases were read and not run.

| Check | Verdict |
|---|---|
| A stalled wire thread in the audit | Stricter, as its author says. |
| `ordersHeld`, `commitsHeld`, a venue that seemed silent, and `stop-early` under a held feed | Laxer, and needed. Each lasts only while a packet was really awaited, on that shard. Campaigns lose no packets, so there only `stop-early` during a stall changes, and that got stricter. `commitsHeld` is a little wide: its span is excused whether or not the router had proposed the cancel by then. |
| `nothing-to-close`, and unspent dollars | Stricter. Neither passes anything that the old form caught. |
| A third of the bursts' pauses are aimed at the queue | A little narrower, and worth it. Those seeds no longer pause at a random task, and do not come on top of the 300. In return the campaign demands `QUEUED_TOO_LONG` again. |
| `FaultRecordTest` | As strict, or stricter. It still demands the stall's exact span, and now also the lines for held orders. |
| `aPickThatMovesAContractLeavesOnePositionInIt` | Rightly replaced, but it left a gap. A later bust still turns the switch on again, and no cluster test reached that. `aLaterBustOnTheOldShardTurnsAMovedContractsSwitchOnAgain` now does, and passes. |
| The two tests that now bound `forgottenNamedMax` | As strict. The old bound is deleted, and their assertions are unchanged. |
| `AuthorityTest`, `ReasonsTest`, `LossRuleTest`, `LossCheckTest`, `RandomHistory`, `RelayedOrdersTest`, `ForgottenOrdersTest` | The same. They follow new names and arguments, and no draw moved. |
| `.ci/run`, `Jvms` and the scenarios | The same tests run in another order. No existing scenario's settings changed. |
| N4's staged case | As strict. It holds the router's cancel so that the fill can happen, and now fails if nothing filled. No other case uses that proxy. |
| [The copies](checks-of-0.7.0.md#the-staged-cases) of A1's two and W2 | Stricter. They keep the originals' expectations, and also demand `awaits-reopen`. They no longer try backups that are under 30 s old. |
| The copies of C3 and W13's three | Stricter, since no alert excuses a difference. W13's reopen whenever they are asked to, in the control too, so they cannot show a needless wait. |
| The copies of W11's three | Rightly replaced. The counts and the pause are the originals', and the children are now really lost. The long reconciliation's one failure is still unexplained. |

That reader also judged what was added to [the things that no router can prevent](../docs/known-issues.md#what-no-router-can-prevent).

| Item | Verdict |
|---|---|
| A FIX engine's clock is set | It holds. The two histories give the same bytes at the same times, and need opposite answers. |
| An untrue `sessions` | It holds, but its argument asked for too much. The grant need not have been withdrawn: with too low a number in the file, one round of refused or ignored logons ends the search. That row is mended. |
| A bust after a pick | It holds, and had no argument, which is now written. The 100 ms are our choice, since the old shard looks only ten times a second. Looking at once would shorten them, but not to nothing. |
