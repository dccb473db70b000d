package io.crossvenue.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class CampaignTest {
    /**
     * An operator would settle a child that a fault of ours has left stuck, Kalshi's protocol overrides a venue's other
     * draws, and closes among busts replace most resting orders. So seeds with any of those come on top of these.
     */
    private static final int SEEDS_WITHOUT_OPERATOR = 300;

    /**
     * Branches that these seeds cannot or need not reach. Even a long campaign may miss these, so each has its own test:
     *
     * <ul>
     *   <li>{@code TOO_MANY_DISKS_LOST}: Seeds stay within what the promises cover. See
     *       {@code RecoveryTest.twoEmptyDisksOfThreeWaitForTheOperator}.
     *   <li>{@code GAP_REFILLED}: It follows an accepted loss. See {@code UnequalGapsTest}.
     *   <li>{@code LOSS_ACCEPTED}: It needs a majority of the archives lost, and an operator who vouches. See
     *       {@code FinishedOrdersTest.withEveryArchiveLostNoRouterIsReady…}.
     *   <li>{@code SELF_TRADE}: The router does not trade into its own resting orders. See
     *       {@code MatchingTest.anOrderPassesThroughOtherFirmsAheadOfTheDesksOwnAndStopsThere}.
     *   <li>{@code SEAT_TAKEN_BACK}: An emptied old machine must come back while its replacement is down. See
     *       {@code ReplacementTest.aRouterTakesItsNumberBackFromAnEmptyMachineThatRanByMistake}.
     *   <li>{@code OLD_GENERATION_REFUSED}, {@code SUPERSEDED}: A narrow race: a replaced machine is usually turned away
     *       sooner. See {@code ReplacementTest.aMachineRevivedWithItsMemoryRecoversInsteadOfVoting}.
     *   <li>{@code SUCCESSORS_CHILD_HEARD_OF}: A narrow race, in one seed of 10,000 or fewer. See
     *       {@code SendOnceTest.aDeposedLeaderIgnoresItsSuccessorsChildOfTheSameId}.
     *   <li>{@code VENUE_SESSION_UNSTEADY}, {@code FOREIGN_CHILD_LISTED}: No seed has a second cluster log on at a venue.
     *       Both only raise an alert. See {@code VenueSessionsTest.aSessionThatKeepsBeingDisplaced…} and
     *       {@code .aLiveChildOfAnEarlierCluster…}.
     *   <li>{@code PLACEMENT_UNPROVEN}: It needs a restore while most other routers are silent. See
     *       {@code MoveTest.routersRestoredFromBeforeAMoveWaitForWordFromTheOthers}.
     *   <li>{@code REPEATS_DISMISSED}: A seed's burst seldom outlasts its repeats. See {@code FloodTest}.
     *   <li>{@code FORGOTTEN_SHARD_FOUND}: Few seeds take their backups before they add a shard. See {@code AddedShardTest}.
     *   <li>{@code ADAPTER_THREW}: The built-in adapter throws nothing. See {@code AdapterFaultsTest}.
     * </ul>
     */
    private static final List<String> RARER = List.of(
            "ArchiveEvent.COPY_INTERRUPTED",
            "ArchiveEvent.GAP_REFILLED",
            "ArchiveEvent.LOSS_ACCEPTED",
            "ReplicationEvent.LOG_BACKED_UP",
            "ReplicationEvent.OLD_GENERATION_REFUSED",
            "ReplicationEvent.PLACEMENT_UNPROVEN",
            "ReplicationEvent.SEAT_TAKEN_BACK",
            "ReplicationEvent.SUPERSEDED",
            "ReplicationEvent.TOO_MANY_DISKS_LOST",
            "ReplicationEvent.WITNESS_AHEAD_OF_ALL",
            "RouterEvent.ADAPTER_THREW",
            "RouterEvent.FOREIGN_CHILD_LISTED",
            "RouterEvent.FORGOTTEN_SHARD_FOUND",
            "RouterEvent.REPEATS_DISMISSED",
            "RouterEvent.VENUE_SESSION_UNSTEADY",
            "RoutingEvent.SUCCESSORS_CHILD_HEARD_OF",
            "VenueBranch.RATE_LIMITED",
            "RoutingEvent.RATE_LIMITED",
            "VenueBranch.SELF_TRADE");

    @TempDir
    private Path folder;

    @Test
    void everyPromiseHoldsUnderEverySeedsFaults() throws InterruptedException {
        long lastSeed = Campaigns.lastSeed(
                1,
                SEEDS_WITHOUT_OPERATOR,
                seed -> !HastyOperator.attends(seed)
                        && !Hardships.speaksKalshi(seed)
                        && !Campaigns.drawsASpecialCase(seed)
                        && !Hardships.Kind.CLOSES_AMONG_BUSTS.isDrawnBy(seed));

        assertThat(Campaigns.passes(folder, 1, lastSeed).neverReached()).isSubsetOf(RARER);
    }

    /** In each, a shard's first list after a power cut lacks a lost child, at a venue whose answers lag and whose queries are few. */
    @ParameterizedTest
    @ValueSource(longs = {921661, 921671})
    void aLostChildDoesNotKeepTheDeskShut(long seed) throws InterruptedException {
        Campaigns.passes(folder, seed, seed);
    }
}
