package io.crossvenue.replication;

import static io.crossvenue.replication.MoveTest.change;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.platform.Address;
import io.crossvenue.replication.placement.PlacementPlanner;
import io.crossvenue.virtual.Storage;
import java.time.Duration;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Three founders are replaced by three added routers, and are then restored from before that. Where replication cannot see the other side, {@code RestoredRetiredRoutersTest} shows that no order trades. */
@Tag("slow")
class TwoHistoriesTest {
    private static final List<Integer> FOUNDERS = List.of(0, 1, 2);
    private static final List<Integer> ADDED = List.of(3, 4, 5);
    private static final int MANY_VERSIONS = 256;

    /** A dial to a machine that is off hangs, so the moment of the start matters. */
    @ParameterizedTest
    @ValueSource(ints = {0, 150, 450, 850})
    void retiredRoutersRestoredWithAFileFromBeforeTheGrowthStartNoSecondCluster(int laterMillis) {
        Cluster grown = grownAwayFromRestoredRouters();
        grown.world.runFor(Duration.ofMillis(laterMillis));

        FOUNDERS.forEach(grown::startOnItsOwnHistory);

        assertThat(grown.world.runUntil(() -> grown.leaders(0).size() > 1, Duration.ofSeconds(10)))
                .as("a second leader")
                .isFalse();
        assertThat(grown.leaders(0)).hasSize(1);
        IntStream.range(0, 6).forEach(router -> grown.machine(router).powerOff());
        FOUNDERS.forEach(grown::start);
        assertThat(grown.commitsAnything()).as("alone, after a power cut").isFalse();
    }

    /** Nothing says which restore was meant, so each side may be the one to keep, whichever was the last to start. */
    @ParameterizedTest
    @CsvSource({
        "false,false,false", "false,false,true", "false,true,false", "false,true,true",
        "true,false,false", "true,false,true", "true,true,false", "true,true,true"
    })
    void historiesThatHaveBothGoneOnWaitForAnOperatorToStopOne(boolean newFile, boolean powerCut, boolean keepAdded) {
        Cluster grown = grownAwayFromRestoredRouters();
        ADDED.forEach(router -> grown.machine(router).powerOff());
        if (newFile) {
            FOUNDERS.forEach(grown::listAllMachinesAt);
        }
        FOUNDERS.forEach(grown::startOnItsOwnHistory);
        if (newFile) {
            ADDED.forEach(router -> grown.vouch(0, router));
        }
        long restored = commitAmong(grown, FOUNDERS);
        // With a file that lists them, running routers tell the added ones of the restore before those can go on.
        boolean addedStartAlone = powerCut || newFile;
        if (addedStartAlone) {
            FOUNDERS.forEach(router -> stop(grown, router, powerCut));
        }
        ADDED.forEach(grown::start);
        long added = addedStartAlone ? commitAmong(grown, ADDED) : 70;
        if (addedStartAlone) {
            FOUNDERS.forEach(grown::startOnItsOwnHistory);
        }
        grown.warm().warm();

        assertThat(grown.leaders(0)).isEmpty();
        for (List<Integer> side : List.of(FOUNDERS, ADDED)) {
            for (int router : side) {
                assertThat(grown.run(router)
                                .replication
                                .peers()
                                .placement()
                                .get()
                                .replicasOf(0))
                        .isEqualTo(side);
                assertThat(grown.status(router).waitingFor()).endsWith(NextStep.CHOOSE_A_HISTORY);
            }
        }
        (keepAdded ? FOUNDERS : ADDED).forEach(router -> grown.machine(router).powerOff());
        grown.warm().warm();
        if (newFile && !keepAdded) {
            ADDED.forEach(router -> grown.vouch(0, router));
        }
        assertThat(commitAmong(grown, keepAdded ? ADDED : FOUNDERS)).isEqualTo(10 + (keepAdded ? added : restored));
    }

    @Test
    void soDoTheyIfTheAddedRoutersWereOnlyStopped() {
        Cluster grown = grownAwayFromRestoredRouters();
        ADDED.forEach(router -> grown.host(router).kill());
        FOUNDERS.forEach(grown::startOnItsOwnHistory);
        commitAmong(grown, FOUNDERS);

        ADDED.forEach(grown::start);

        assertBothSidesWait(grown.warm().warm());
    }

    @Test
    void neitherSideYieldsThoughTheRestoredOneHasTakenNoOrder() {
        Cluster grown = grownAwayFromRestoredRouters();
        ADDED.forEach(router -> grown.machine(router).powerOff());
        FOUNDERS.forEach(grown::startOnItsOwnHistory);
        grown.warm();

        ADDED.forEach(grown::start);
        grown.warm();

        assertThat(Stream.of(0, 3)
                        .map(router -> grown.run(router)
                                .replication
                                .peers()
                                .placement()
                                .get()
                                .replicasOf(0)))
                .containsExactly(FOUNDERS, ADDED);
    }

    /** They hold only shard 1, so they can decide no placement that would show that they have gone on. */
    @Test
    void addedRoutersWithoutShard0StopWhenTheyHearOfARestore() {
        Cluster grown =
                new Cluster(1, 3, 2, 3, Cluster.SMALL).startAll().commit(50).warm();
        List<Storage.Image> backups = backUpAndMoveToAddedRouters(grown, 1);
        ADDED.forEach(router -> grown.host(router).kill());
        restore(grown, backups);
        FOUNDERS.forEach(grown::startOnItsOwnHistory);
        grown.warm();

        ADDED.forEach(grown::start);
        grown.warm();

        assertThat(grown.leaders(1)).hasSize(1);
        assertThat(grown.leader(1)).isIn(FOUNDERS);
        assertThat(ADDED.stream().flatMap(router -> grown.statuses(router).stream()))
                .hasSize(3)
                .allMatch(status -> status.waitingFor().endsWith(NextStep.CHOOSE_A_HISTORY));
    }

    /** A leader of theirs would trade orders that have been cancelled since the restore. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void addedRoutersThatStartBesideARestoredClusterNeverLead(boolean powerCut) {
        Cluster grown = grownAwayFromRestoredRouters();
        ADDED.forEach(router -> stop(grown, router, powerCut));
        FOUNDERS.forEach(grown::startOnItsOwnHistory);
        commitAmong(grown, FOUNDERS);

        ADDED.forEach(grown::start);

        assertThat(grown.world.runUntil(
                        () -> ADDED.stream().map(grown::ledger).anyMatch(ledger -> ledger != null && ledger.leads()),
                        Duration.ofSeconds(10)))
                .isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneRestoredRouterWithTodaysFileTakesNothingFromTheAddedOnes(boolean restarted) {
        Cluster grown = grownAwayFromRestoredRouters();
        ADDED.forEach(router -> grown.host(router).kill());
        FOUNDERS.forEach(grown::startOnItsOwnHistory);
        commitAmong(grown, FOUNDERS);
        FOUNDERS.forEach(router -> grown.host(router).kill());
        ADDED.forEach(grown::start);
        long entries = commitAmong(grown, ADDED);
        if (restarted) {
            ADDED.forEach(router -> grown.host(router).kill());
        }

        grown.listAllMachinesAt(0);
        grown.startOnItsOwnHistory(0);
        if (restarted) {
            ADDED.forEach(grown::start);
        }
        grown.warm().host(0).kill();

        assertThat(commitAmong(grown.warm().warm(), ADDED)).isGreaterThanOrEqualTo(entries + 10);
    }

    @Test
    void aRestoredClusterThatHasDecidedManyPlacementsKeepsItsShard() {
        Cluster grown = grownAwayFromRestoredRouters();
        ADDED.forEach(router -> grown.machine(router).powerOff());
        FOUNDERS.forEach(grown::startOnItsOwnHistory);
        long entries = commitAmong(grown, FOUNDERS);
        IntStream.range(0, MANY_VERSIONS).forEach(time -> change(grown, 0, now -> now));

        ADDED.forEach(grown::start);
        grown.warm();
        ADDED.forEach(router -> grown.machine(router).powerOff());

        assertThat(commitAmong(grown.warm().warm(), FOUNDERS)).isGreaterThanOrEqualTo(entries + 10);
    }

    @Test
    void soDoesOneBesideAddedRoutersThatHaveDecidedMany() {
        Cluster grown = grownAwayFromRestoredRouters();
        ADDED.forEach(router -> grown.host(router).kill());
        FOUNDERS.forEach(grown::startOnItsOwnHistory);
        commitAmong(grown, FOUNDERS);
        FOUNDERS.forEach(router -> grown.host(router).kill());
        ADDED.forEach(grown::start);
        commitAmong(grown, ADDED);
        IntStream.range(0, MANY_VERSIONS).forEach(time -> change(grown, 3, now -> now));

        FOUNDERS.forEach(grown::startOnItsOwnHistory);
        grown.warm();

        assertThat(grown.run(0).replication.peers().placement().get().replicasOf(0))
                .isEqualTo(FOUNDERS);
        assertBothSidesWait(grown.warm());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, MANY_VERSIONS})
    void oneAddedRouterThatMissedARestoreStopsNothing(int versionsBeforeIt) {
        Cluster grown = grownAwayFromRestoredRouters(versionsBeforeIt);
        ADDED.forEach(router -> grown.machine(router).powerOff());
        FOUNDERS.forEach(grown::startOnItsOwnHistory);
        grown.warm();

        grown.start(5);

        assertThat(grown.world.runUntil(() -> grown.leaders(0).isEmpty(), Duration.ofSeconds(10)))
                .isFalse();
    }

    /** One added router cannot trade, so the restored ones need not stop before the added side could lead again. */
    @Test
    void oneAddedRouterThatWentOnKeepsItsHistoryUntilTheOthersAreBack() {
        Cluster grown = grownAwayFromRestoredRouters();
        ADDED.forEach(router -> grown.host(router).kill());
        FOUNDERS.forEach(grown::startOnItsOwnHistory);
        commitAmong(grown, FOUNDERS);
        FOUNDERS.forEach(router -> grown.host(router).kill());
        ADDED.forEach(grown::start);
        long entries = commitAmong(grown, ADDED);
        List.of(3, 4).forEach(router -> grown.host(router).kill());

        FOUNDERS.forEach(grown::startOnItsOwnHistory);
        commitAmong(grown, FOUNDERS);
        List.of(3, 4).forEach(grown::start);

        assertBothSidesWait(grown.warm().warm());
        FOUNDERS.forEach(router -> grown.machine(router).powerOff());
        assertThat(commitAmong(grown.warm().warm(), ADDED)).isEqualTo(entries + 10);
    }

    private static void assertBothSidesWait(Cluster grown) {
        assertThat(IntStream.range(0, 6).mapToObj(grown::status))
                .allMatch(status -> status.waitingFor().endsWith(NextStep.CHOOSE_A_HISTORY));
    }

    private static void stop(Cluster cluster, int router, boolean powerCut) {
        if (powerCut) {
            cluster.machine(router).powerOff();
        } else {
            cluster.host(router).kill();
        }
    }

    /** Commits ten entries, and returns how many that history has. */
    private static long commitAmong(Cluster cluster, List<Integer> routers) {
        cluster.await(() -> routers.contains(cluster.leader(0)));
        HashChain leader = cluster.warm().ledger(cluster.leader());
        IntStream.range(0, 10).forEach(entry -> leader.propose(40));
        cluster.warm();
        return leader.count;
    }

    private static Cluster grownAwayFromRestoredRouters() {
        return grownAwayFromRestoredRouters(0);
    }

    private static Cluster grownAwayFromRestoredRouters(int moreVersions) {
        Cluster grown = Cluster.running(3).warm();
        List<Storage.Image> backups = backUpAndMoveToAddedRouters(grown, 0);
        FOUNDERS.forEach(router -> change(grown, 3, now -> PlacementPlanner.retire(now, router)));
        IntStream.range(0, moreVersions).forEach(time -> change(grown, 3, now -> now));
        restore(grown, backups);
        grown.commit(20).warm();
        return grown;
    }

    private static List<Storage.Image> backUpAndMoveToAddedRouters(Cluster grown, int shard) {
        List<Storage.Image> backups = FOUNDERS.stream()
                .map(router -> grown.machine(router).disk().copy())
                .toList();
        FOUNDERS.forEach(router -> grown.addMachine());
        SortedMap<Integer, Placement.Member> added = new TreeMap<>();
        List<Address> addresses = grown.membership(3, grown.machine(3)).routers();
        ADDED.forEach(router -> added.put(router, new Placement.Member(addresses.get(router), "", false)));
        change(grown, 0, now -> PlacementPlanner.add(now, added, router -> true));
        ADDED.forEach(grown::start);
        for (int leaver : FOUNDERS) {
            List<Integer> next = FOUNDERS.stream()
                    .map(rank -> rank <= leaver ? rank + 3 : rank)
                    .toList();
            change(grown, leaver, now -> now.with(shard, new ShardPlacement(leaver + 1, next, List.of(), next, 3)));
            grown.await(() -> grown.statuses(leaver + 3).stream().allMatch(ReplicaStatus::ready));
        }
        return backups;
    }

    private static void restore(Cluster grown, List<Storage.Image> backups) {
        for (int router : FOUNDERS) {
            grown.machine(router).powerOff();
            grown.machine(router).disk().restore(backups.get(router));
        }
    }
}
