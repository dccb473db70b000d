# Does a test fail when a safety rule is removed?

## The problem

The suite passed, and so did over a thousand simulator seeds. Neither shows that a test would notice the loss of a
[safety rule](../docs/promises.md#the-nine-safety-rules). A rule has several clauses, often guarded in two places, and
the simulated venue says only what its author thought of.

## Method

Each clause was broken alone, by a small edit to commit `7f9aceb`: 97 edits in all. The edited file was compiled ahead of
the build's classes, and the quick tests nearest to it were run, which took 2 to 11 s. Those are all of `core`, the order
session's in `venue-fix`, the archive's in `router`, `init`'s in `config`, `lab.history`, or the recovery, restart and leadership tests
in `replication`. The unedited code passed the same runs.

An edit that survived then met seeds 1 to 60 of `scenarios/campaign.yaml`, except 9s, since the simulator does not run
`init`. `CampaignTest` runs 300 seeds, and would catch some more. `StormTest`, `BaselineTest` and the tests in `api` and
`cli` were not tried. Last, a quick test was written for each survivor, and the edit was made again to see it fail.
All the edits were then repeated on `c4945eb`, three of them reworded, and each was caught.

| Checked by | Edits caught, of 97 |
|---|--:|
| The quick tests as they were | 61 |
| Those, and 60 seeds | 74 |
| The quick tests now | 97 |

## What it found

- **Rule 8 had no quick test in the router.** A submit could be answered before its commit. Sixty seeds caught that, but
  not a read from an unconfirmed leader, or a refusal after an unanswered attempt.
- **Nothing quick tested `Replies`.** The races hand the gateway a reply that is already classed as unclear. The
  simulated venue never sends an unknown reason code, so no number of seeds would have caught 3f.
- **Race 4's test passed with its rule broken (4c).** It looked only at venue B and at the final state. It now checks
  that the child is still pending after each "not found".
- **Race 5's test never woke the old leader.** `VenueSessionsTest` now pauses a real one at its write to the socket,
  under each finality.
- **One bug, found by reading the path for rule 3.** A *status answer* that said "rejected" ended the child whatever its
  reason code, even "outcome unknown" or one that we do not know. Only ordinary reports had the check. Our venue never
  sends such an answer, but a bridge could. It now reads as a refused query:
  `DialectTest.aStatusAnswerThatRejectsVaguelyIsNoAnswer`.

Second guards hid several edits from any end-to-end test: the ledger repeats the gateway's checks (4i, 4p). They are kept,
and tested directly. The cost of all the new tests is a few seconds.

More seeds were the other option. Sixty took 20 to 30 s for each edit and caught 13 of 35, and a failed seed does not name
the rule. A campaign finds what nobody thought of, and a short story holds what somebody did.

## The edits

The number is the rule's. "Caught before" is by the quick tests as they were, or else by the first seed that failed.
Where several tests fail, one is named.

| | Edit | Caught before | Fails now |
|---|---|---|---|
| 1a | The ledger does not check an intent against the budget | yes | `LedgerTest.anIntentThatCouldOverfillOrBreakTheLimitIsRefused` |
| 1b | An unacknowledged child reserves nothing | yes | `RacesTest.race01…` |
| 1c | An ended child frees its fills that have no price yet | yes | `LedgerTest.reportsInAnyOrderAndAnyNumberGiveOneResult` |
| 1d | An unknown child locks its whole parent | **no** | `RoutingTest.anUnansweredChildHoldsOnlyItsOwnSizeAndTheRestKeepsTrading` |
| 1e | An amendment takes effect while children could break it | yes | `ControlsTest.fillsThatBeatASmallerSizeStand` |
| 2a | A child is sent before its entry commits | yes | `SendOnceTest.aChildLeavesOnlyOnceItsEntryHasCommitted` |
| 2b | A child is sent each time that its commit is seen | yes | `SendOnceTest.aChildLeavesOnlyOnceItsEntryHasCommitted` |
| 2c | A new leader sends an inherited intent | yes | `RacesTest.race05…` |
| 2d | An unacknowledged child is sent again after a reconnection | **only seed 34** | `SendOnceTest.aChildWrittenJustBeforeADropStaysReservedAndIsOnlyAskedAbout` |
| 2e | Intents met in replay are sent once the replica leads | yes | `FinishedOrdersTest.aRouterWithAnEmptyDiskRemembersEverythingWhenItLeads` |
| 2f | A resend request is answered by sending the order again | yes | `OrderSessionTest.aResendRequestGetsAGapFillAndNoOrder` |
| 2g | A new leader logs an inherited intent as abandoned | yes | `RacesTest.race05…` |
| 3a | Ten unanswered queries free a child | yes | `RacesTest.race01…` |
| 3b | A vague reject frees a child, in the gateway | yes | `RacesTest.race02…` |
| 3c | A refused cancel frees a child | yes | `RacesTest.race06…` |
| 3d | A refused query frees a child | yes | `RacesTest.race03…` |
| 3e | `Replies` takes "outcome unknown" as final | **only seed 4** | `RepliesTest.aRejectEndsAChildOnlyIfItsReasonIsKnownToBeFinal` |
| 3f | `Replies` takes an unrecognised reject as final | **no** | `RepliesTest.aRejectEndsAChildOnlyIfItsReasonIsKnownToBeFinal` |
| 3g | `Replies` takes a reject with no reason, or a duplicate, as final | **no** | `RepliesTest.aRejectEndsAChildOnlyIfItsReasonIsKnownToBeFinal` |
| 3h | An unknown reason code reads as a final one | yes | `DialectTest.anUnknownRejectCodeIsUnrecognised` |
| 3i | `Replies` reads a refused query as "not found" | **no** | `RepliesTest.aRefusedCancelOrQuerySaysNothingOfTheChild` |
| 3j | `Replies` reads a refused cancel as a cancel | **only seed 1** | `RepliesTest.aRefusedCancelOrQuerySaysNothingOfTheChild` |
| 3k | A dropped connection frees its unacknowledged children | **no** | `SendOnceTest.aChildWrittenJustBeforeADropStaysReservedAndIsOnlyAskedAbout` |
| 4a | "Not found" is final on a `none` venue | yes | `RacesTest.race05…` |
| 4b | "Not found" is final before the deadline | yes | `RacesTest.race05…` |
| 4c | The deadline is compared with the answer's time, not its as-of time | **only seed 2** | `RacesTest.race04…` |
| 4d | An as-of time equal to the deadline is final | **no** | `SendOnceTest.notFoundIsFinalOnlyAsOfATimeAfterTheDeadline` |
| 4e | The deadline comes from our wall clock | yes | `SendOnceTest.aDeadlineComesFromTheVenuesClockAndNotOurs` |
| 4f | The query id is ignored | yes | `RacesTest.race13…` |
| 4g | Query ids start again in each term | yes | `SendOnceTest.anAnswerToTheLastLeadersQueryProvesNothing` |
| 4h | The gateway lets "not found" settle an acknowledged child | yes | `SendOnceTest.notFoundNeverSettlesAChildThatWasAcknowledged` |
| 4i | The ledger lets "not found" settle an acknowledged child | **no** | `LedgerTest.anAcknowledgedChildCannotBeGivenUp` |
| 4j | A child is written on a later connection | yes | `SendOnceTest.aChildIsNeverWrittenOnALaterConnection` |
| 4k | A query may overtake its child | yes | `RacesTest.race13…` |
| 4l | A leader that has stopped leading stays logged on | **only seed 42** | `VenueSessionsTest.aLeaderDisconnectsWhenItStopsLeading` |
| 4m | A replaced leader logs on again without confirming that it leads | **no** | `VenueSessionsTest.aReplacedLeaderDoesNotThrowItsSuccessorOffTheSession` |
| 4n | The last time of entry is left off the wire | **only seed 3** | `VenueSessionsTest.race05…` |
| 4o | `Replies` takes an answer's time for its as-of time | **only seed 2** | `RepliesTest.notFoundKeepsItsQueryAndTheTimeAsOfWhichItHolds` |
| 4p | The ledger takes an intent with no deadline for a `deadline` venue | **no** | `LedgerTest.anIntentMustHaveADeadlineExactlyIfItsVenueKeepsOne` |
| 5a | Size is freed when the cancel is sent | yes | `RacesTest.race07…` |
| 5b | A confirmation's cumulative size is ignored | yes | `RacesTest.race08…` |
| 6a | A repeated execution id counts again | yes | `LedgerTest.reportsInAnyOrderAndAnyNumberGiveOneResult` |
| 6b | A late report lowers the cumulative size | yes | `LedgerTest.reportsInAnyOrderAndAnyNumberGiveOneResult` |
| 6c | A late acknowledgement reopens a cancelled child | yes | `LedgerTest.reportsInAnyOrderAndAnyNumberGiveOneResult` |
| 6d | A contradiction does not halt the venue | yes | `RacesTest.race12…` |
| 6e | A contradiction raises no alert | yes | `RacesTest.race12…` |
| 6f | A fill past the limit goes unnoticed | yes | `LedgerTest.aFillPastTheLimitIsKeptAndQuarantinesTheVenueUntilAnOperatorLiftsIt` |
| 6g | One execution reported in two ways goes unnoticed | **no** | `LedgerTest.eachWayOfContradictingItselfQuarantinesAVenueAndLosesNoFill` |
| 6h | A fill after the end goes unnoticed | **no** | `LedgerTest.eachWayOfContradictingItselfQuarantinesAVenueAndLosesNoFill` |
| 6i | An end below what was already reported goes unnoticed | **no** | `LedgerTest.eachWayOfContradictingItselfQuarantinesAVenueAndLosesNoFill` |
| 6j | A child given up as lost stays so when its venue has it | **no** | `LedgerTest.aLostChildThatItsVenueHasAfterAllIsReservedAgain` |
| 6k | An order is final before its fills have prices | yes | `LedgerTest.reportsInAnyOrderAndAnyNumberGiveOneResult` |
| 7a | The ledger does not check the worst fill | yes | `LedgerTest.anIntentThatCouldOverfillOrBreakTheLimitIsRefused` |
| 7b | The fee is judged on the whole size, not on the worst piece | yes | `RacesTest.race15…` |
| 7c | Better prices are not tried | **no** | `WorstFillTest.aBetterPriceThatRoundsWorseKeepsAChildOut` |
| 7d | A resting child is priced only as a maker | yes | `PlannerTest.aChildIsAdmittedExactlyWhenNoPieceOfItCouldBreakTheLimit` |
| 7e | A resting child is priced only as a taker | yes | `PlannerTest.aChildIsAdmittedExactlyWhenNoPieceOfItCouldBreakTheLimit` |
| 7f | An announced fee is ignored | yes | `ControlsTest.anAnnouncedFeePullsTheChildrenThatItCouldPushPastTheirLimit` |
| 8a | A submit is answered before it commits | **only seed 2** | `CommittedAnswersTest.neitherASubmitNorItsRepeatIsAnsweredBeforeAMajorityHasSyncedIt` |
| 8b | An answer shows the leader's uncommitted copy | **no** | `CommittedAnswersTest.neitherAnAnswerNorAStreamShowsAChangeThatIsOnlyProposed` |
| 8c | A read does not confirm the leader | **no** | `CommittedAnswersTest.aLeaderThatIsCutOffNeitherShowsAnOrderNorDeniesOne` |
| 8d | A repeat is answered while its first attempt is uncommitted | **only seed 2** | `CommittedAnswersTest.neitherASubmitNorItsRepeatIsAnsweredBeforeAMajorityHasSyncedIt` |
| 8e | A submit is refused after an unanswered attempt | **no** | `CommittedAnswersTest.aSubmitThatMayHaveBeenSavedIsNeverRefused` |
| 8f | Expiry is checked before a repeat | **only seed 2** | `CommittedAnswersTest.aRepeatIsRecognisedBeforeAnythingThatWouldRefuseANewOrder` |
| 8g | The kill switch is checked before a repeat | **only seed 16** | `CommittedAnswersTest.aRepeatIsRecognisedBeforeAnythingThatWouldRefuseANewOrder` |
| 8h | A refusal does not wait for a confirmed leader | **no** | `CommittedAnswersTest.aLeaderThatIsCutOffNeitherShowsAnOrderNorDeniesOne` |
| 8i | A stream shows the leader's uncommitted copy | **only seed 7** | `CommittedAnswersTest.neitherAnAnswerNorAStreamShowsAChangeThatIsOnlyProposed` |
| 8j | Raft confirms a read without a majority | yes | `LeadershipTest.anIsolatedLeaderConfirmsNoReadAndStepsDown` |
| 9a | Any witness vouches for any intact disk | yes | `RecoveryTest.aReplicaStaysOutWhileItsWitnessIsAheadOfEveryLogUntilTheOperatorAcceptsTheLoss` |
| 9b | An intact disk with no witness rejoins at once | yes | `RecoveryTest.aRebootedReplicaWaitsForAllTheOthersUnlessTheOperatorVouches` |
| 9c | No witness is written | yes | `RecoveryTest.aReplicaStaysOutWhileItsWitnessIsAheadOfEveryLogUntilTheOperatorAcceptsTheLoss` |
| 9d | A witness vouches for a damaged log | **no** | `RecoveryTest.aWitnessDoesNotVouchForALogWhoseSnapshotIsDamaged` |
| 9e | A witness vouches for a disk of another generation | yes | `ReplacementTest.aMachineRevivedWithItsMemoryRecoversInsteadOfVoting` |
| 9f | The log is not synced | yes | `RestartTest.everyEntrySurvivesAPowerCutOfAllMachines` |
| 9g | Votes and acknowledgements leave before the sync | yes | `DurabilityTest.anEntryWaitsForTheSlowerOfItsTwoDisks` |
| 9h | A peer answers a recovery before it syncs | yes | `DurabilityTest.aPeerSyncsAClaimBeforeItAnswersARecovery` |
| 9i | Recovery keeps its own log | yes | `RecoveryTest.entriesOnTwoDisksSurviveTheLossOfOneWhileTheOtherIsDown` |
| 9j | The vote is not counted as spent | yes | `RecoveryRoundsTest.itTakesTheHighestTermAndCountsItsVoteThereAsSpent` |
| 9k | The peers' terms are ignored | yes | `RecoveryRoundsTest.itTakesTheHighestTermAndCountsItsVoteThereAsSpent` |
| 9l | A witness ahead of every log is ignored | yes | `RecoveryTest.aReplicaStaysOutWhileItsWitnessIsAheadOfEveryLogUntilTheOperatorAcceptsTheLoss` |
| 9m | A majority of lost disks is not noticed | yes | `RecoveryTest.twoEmptyDisksOfThreeWaitForTheOperator` |
| 9n | A shard starts from empty logs | yes | `RecoveryTest.noVouchingStartsAShardWhoseLogsAreAllGone` |
| 9o | `router` creates a cluster on an empty disk | yes | `RecoveryTest.aClusterOfEmptyDisksNeverStarts` |
| 9p | Recovery asks only a majority | yes | `RecoveryTest.entriesOnTwoDisksSurviveTheLossOfOneWhileTheOtherIsDown` |
| 9q | An earlier life of a replica is still heard | yes | `ImpostorTest.anEarlierGenerationGetsNoVoteAndNoAcknowledgement` |
| 9r | An even number of replicas is allowed | yes | `DataFolderTest.anEvenNumberOfReplicasIsRefused` |
| 9s | Every cluster gets the same identity | **no** | `ClusterInitTest.twoClustersFromOneFileGetDifferentIdentitiesAndSoDifferentChildIds` |
| 9t | A replica votes before its finished orders are copied | yes | `RecoveryTest.aRecoveredReplicaGetsNoWitnessAndNoVoteUntilItsStateMachineIsComplete` |
| 9u | The shard calls its recovery complete without its archive | **no** | `FinishedOrdersTest.aRouterWithAnEmptyDiskDoesNotVoteUntilItHasTheFinishedOrders` |
| archive a | Orders are evicted once the leader alone has stored them | **no** | `FinishedOrdersTest.anOrderStaysInMemoryUntilAMajorityHasStoredIt` |
| archive b | One archive counts as a majority | yes | `ShardArchiveTest.aReplicaThatLostItsDiskStopsCounting` |
| archive c | An archive announces what it has not synced | yes | `ShardArchiveTest.ordersAreSafeOnlyOnceAMajorityHasSyncedThem` |
| archive d | The ledger takes a submit checked before an eviction | yes | `LedgerTest.aSubmitCheckedBeforeAnEvictionIsRefused` |
| archive e | A read of the archive counts although an eviction overtook it | **no** | `FinishedOrdersTest.aReadOfTheArchiveThatAnEvictionOvertakesIsMadeAgain` |
| archive f | A leader whose archive is behind serves from it | yes | `FinishedOrdersTest.aLeaderWhoseArchiveLagsItsSnapshotIsNotReadyAndHandsOverRatherThanTradeARepeat` |
| archive g | An archive behind its snapshot is not filled from a peer | yes | `FinishedOrdersTest.aRouterWithAnEmptyDiskRemembersEverythingWhenItLeads` |
| archive h | A snapshot's finished orders never reach the archive | **only seed 1** | `FinishedOrdersTest.ordersThatOnlyASnapshotHoldsReachTheArchiveAfterARestart` |
