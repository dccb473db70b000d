package io.crossvenue.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.lab.policy.Policy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
        long lastSeed = lastSeed(
                1,
                SEEDS_WITHOUT_OPERATOR,
                seed -> !HastyOperator.attends(seed)
                        && !Hardships.speaksKalshi(seed)
                        && !drawsASpecialCase(seed)
                        && !Hardships.Kind.CLOSES_AMONG_BUSTS.isDrawnBy(seed));

        assertThat(passes(1, lastSeed).neverReached()).isSubsetOf(RARER);
    }

    /**
     * This is not one of a seed's draws, because it turns away the orders that would otherwise wait out an outage. Each time
     * gets 30 seeds, and those that speak Kalshi's protocol or draw a special case come on top.
     */
    @ParameterizedTest
    @CsvSource({"5, 1", "50, 31", "500, 61", "10000, 91"})
    void everyPromiseHoldsWhenOrdersHaveATimeToEnterBy(int withinMs, long firstSeed) throws InterruptedException {
        passes(
                firstSeed,
                lastSeed(firstSeed, 30, seed -> !Hardships.speaksKalshi(seed) && !drawsASpecialCase(seed)),
                "orders.enterWithinMs=" + withinMs);
    }

    /** These make fewer orders trade, or keep a shard down through the other faults, so their seeds come on top too. */
    private static boolean drawsASpecialCase(long seed) {
        return SickDisks.isDrawnBy(seed)
                || Stream.of(
                                Hardships.Kind.CLOSES_AMONG_MIXED_STEPS,
                                Hardships.Kind.MANY_CHILDREN,
                                Hardships.Kind.CHILDREN_LEFT_TO_AN_OPERATOR,
                                Hardships.Kind.LITTLE_CASH_AND_LOST_ACKS)
                        .anyMatch(kind -> kind.isDrawnBy(seed));
    }

    /** Where a range of seeds must end in order to have so many that count. */
    private static long lastSeed(long firstSeed, int wanted, LongPredicate counts) {
        return LongStream.iterate(firstSeed, seed -> seed + 1)
                .filter(counts)
                .skip(wanted - 1L)
                .findFirst()
                .orElseThrow();
    }

    private Coverage passes(long firstSeed, long lastSeed, String... sets) throws InterruptedException {
        String options = Arrays.stream(sets).map(set -> " --set " + set).collect(Collectors.joining());
        List<String> failures = new ArrayList<>();
        Campaign campaign = new Campaign(Runs.campaign(sets), Policy.STANDARD, (seed, verdict) -> {
            if (!verdict.clean()) {
                failures.add("./crossvenue sim scenarios/campaign.yaml --seeds " + seed + ".." + seed + options + ": "
                        + verdict.report().violations());
            }
        });
        Coverage coverage = campaign.run(
                firstSeed, lastSeed, Math.min(8, Runtime.getRuntime().availableProcessors()), folder);

        assertThat(failures).isEmpty();
        return coverage;
    }
}
