package io.crossvenue.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.crossvenue.platform.Address;
import io.crossvenue.platform.Loop;
import io.crossvenue.replication.peer.Link;
import io.crossvenue.replication.placement.PlacementPlanner;
import io.crossvenue.virtual.Storage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** One shard begins on routers 0, 1 and 2 of five. Each test takes a step by hand. */
class MoveTest {
    private static final List<Integer> FOUNDERS = List.of(0, 1, 2);
    private static final List<Integer> ADDED = List.of(3, 4, 5);

    private final Cluster cluster =
            new Cluster(1, 5, 1, 3, Cluster.SMALL).startAll().commit(50).warm();

    @Test
    void theLeaderLeadsOnAndTheNewcomerCountsInPlaceOfTheOneThatLeft() {
        long term = cluster.status(0).term();
        place(1, 0, 1, 3);
        awaitReady(3);

        cluster.host(1).kill();
        cluster.commit(20);
        assertThat(cluster.status(0).term()).isEqualTo(term);
        cluster.host(3).kill();
        assertThat(cluster.commitsAnything()).isFalse();
    }

    @Test
    void aCommandThatChangesNothingLeavesANewVersion() {
        place(1, 0, 1, 3);
        long before = placementAt(4).version();

        change(cluster, 4, UnaryOperator.identity());

        assertThat(placementAt(4).version()).isGreaterThan(before);
    }

    @Test
    void aLeaderThatMovesAwayIsSucceeded() {
        place(1, 3, 1, 2);
        awaitReady(3);

        assertThat(cluster.commit(20).leader()).isNotEqualTo(0);
        assertThat(cluster.count(ReplicationEvent.REPLICA_MOVED_AWAY)).isEqualTo(1);
    }

    @Test
    void aNewcomerHasNoVoteUntilAllThatStayHaveHeardOfIt() {
        cluster.host(1).kill();
        place(1, 0, 1, 3);
        assertThat(cluster.commitsAnything()).isFalse();

        cluster.start(1);
        awaitReady(3);
        cluster.commit(20);
    }

    @Test
    void ofFiveReplicasAnyThreeCommitAndNoTwo() {
        place(1, 0, 1, 2, 3, 4);
        awaitReady(3);
        awaitReady(4);
        List.of(2, 3, 4).forEach(router -> cluster.host(router).kill());
        assertThat(cluster.commitsAnything()).isFalse();

        cluster.host(0).kill();
        List.of(3, 4).forEach(cluster::start);
        cluster.commit(20);
    }

    @Test
    void aRestoredReplicaAndTheOneThatLeftUnawareMakeNoMajority() {
        Storage.Image backup = cluster.machine(1).disk().copy();
        cluster.host(2).kill();
        place(1, 0, 1, 3);
        awaitReady(3);
        cluster.commit(20);
        List.of(0, 1, 3, 4).forEach(router -> cluster.host(router).kill());
        cluster.machine(1).disk().restore(backup);

        List.of(1, 2).forEach(cluster::start);
        assertThat(cluster.commitsAnything()).isFalse();

        List.of(0, 3).forEach(cluster::start);
        awaitReady(1);
        assertThat(placementAt(2).replicasOf(0)).containsExactly(0, 1, 3);
    }

    /** Otherwise a restored replica could recover from two of five, taking them for two of three. */
    @Test
    void aRecoveryOfAnEarlierEpochGetsNoAnswer() {
        assertThat(answers("replication/recovery/0")).isTrue();
        place(1, 0, 1, 2, 3, 4);
        awaitReady(4);

        assertThat(answers("replication/recovery/0")).isFalse();
        assertThat(answers("replication/recovery/0/1")).isTrue();
    }

    @Test
    void aRouterThatGetsItsShardBackStartsFromAnEmptyFolder() {
        place(1, 0, 1, 3);
        awaitReady(3);
        cluster.host(2).kill();
        cluster.start(2);
        cluster.world.runFor(Duration.ofSeconds(1));
        assertThat(cluster.machine(2).disk().files()).noneMatch(file -> file.startsWith("/data/shard-0"));
        assertThat(cluster.machine(2).memory().files()).isEmpty();

        place(2, 0, 2, 3);
        awaitReady(2);
        cluster.host(3).kill();
        cluster.commit(20);
    }

    /** Routers 3 and 4 are a majority of the shard by then, so the three that began it would be a second cluster. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void routersRestoredFromBeforeAMoveWaitForWordFromTheOthers(boolean vouchedFor) {
        List<Integer> first = List.of(0, 1, 2);
        List<Storage.Image> backups = first.stream()
                .map(router -> cluster.machine(router).disk().copy())
                .toList();
        place(1, 0, 1, 3);
        awaitReady(3);
        place(2, 0, 4, 3);
        awaitReady(4);
        cluster.commit(20);
        IntStream.range(0, 5).forEach(router -> cluster.machine(router).powerOff());
        first.forEach(router -> cluster.machine(router).disk().restore(backups.get(router)));

        first.forEach(cluster::start);

        assertThat(cluster.commitsAnything()).isFalse();
        assertThat(cluster.status(1).waitingFor()).contains("may have moved", "Next: start router 3 and router 4");
        if (vouchedFor) {
            cluster.referees.get(0).forgive(50);
            cluster.vouch(0, 3);
            assertThat(cluster.commitsAnything()).isFalse();
            cluster.vouch(0, 4);
        } else {
            List.of(3, 4).forEach(cluster::start);
        }
        assertThat(cluster.commit(10).ledger(0).count).isGreaterThanOrEqualTo(vouchedFor ? 50 : 70);
        assertThat(placementAt(1).replicasOf(0)).isEqualTo(vouchedFor ? first : List.of(0, 4, 3));
        assertThat(cluster.ledger(cluster.leader()).warningsAtTermStart)
                .filteredOn(warning -> warning.kind() == LossWarning.Kind.LOSS)
                .hasSize(vouchedFor ? 1 : 0)
                .allMatch(warning -> warning.text().contains("without routers [3, 4]"));
    }

    @Test
    void theyWaitForEvenOneRouterSinceItMayHaveTheOnlyWholeLog() {
        List<Storage.Image> backups = FOUNDERS.stream()
                .map(router -> cluster.machine(router).disk().copy())
                .toList();
        place(1, 3, 1, 2);
        awaitReady(3);
        cluster.commit(20).warm();
        IntStream.range(0, 5).forEach(router -> cluster.machine(router).powerOff());
        FOUNDERS.forEach(router -> cluster.machine(router).disk().restore(backups.get(router)));
        cluster.machine(4).disk().erase();

        List.of(0, 1, 2, 4).forEach(cluster::start);
        assertThat(cluster.commitsAnything()).isFalse();
        cluster.start(3);

        assertThat(cluster.commit(10).ledger(3).count).isGreaterThanOrEqualTo(80);
    }

    @Test
    void aMoveDoesNotComeBackAfterARestoreOfTheFoldersThatInitMade() {
        Cluster fresh = new Cluster(1, 5, 1, 3, Cluster.SMALL);
        List<Storage.Image> backups = IntStream.range(0, 4)
                .mapToObj(router -> fresh.machine(router).disk().copy())
                .toList();
        List<Integer> moved = List.of(0, 1, 3);
        change(fresh.startAll().commit(10), 4, now -> now.with(0, new ShardPlacement(1, moved, List.of(), moved, 0)));
        fresh.warm();
        IntStream.range(0, 5).forEach(router -> fresh.machine(router).powerOff());
        Storage.Image abandoned = fresh.machine(4).disk().copy();
        fresh.referees.get(0).forgive(0);
        IntStream.range(0, 4).forEach(router -> fresh.machine(router).disk().restore(backups.get(router)));
        fresh.machine(4).disk().erase();
        fresh.startAll().commit(10).warm();

        fresh.machine(4).powerOff();
        fresh.machine(4).disk().restore(abandoned);
        fresh.start(4);
        fresh.warm();

        assertThat(fresh.run(4).replication.peers().placement().get().replicasOf(0))
                .isEqualTo(FOUNDERS);
    }

    /** The router was either down during the restore, or is restored too and later gets its earlier disk back. */
    @ParameterizedTest
    @CsvSource({"4,false", "4,true", "0,true", "1,true"})
    void aDiskThatMissedARestoreDoesNotBringItsPlacementBack(int late, boolean restored) {
        List<Storage.Image> backups = IntStream.range(0, 5)
                .mapToObj(router -> cluster.machine(router).disk().copy())
                .toList();
        place(1, 0, 1, 3);
        awaitReady(3);
        place(2, 0, 4, 3);
        awaitReady(4);
        cluster.commit(20).warm();
        IntStream.range(0, 5).forEach(router -> cluster.machine(router).powerOff());
        Storage.Image abandoned = cluster.machine(late).disk().copy();
        cluster.referees.get(0).forgive(50);
        IntStream.range(0, 5).filter(router -> restored || router != late).forEach(router -> {
            cluster.machine(router).disk().restore(backups.get(router));
            cluster.start(router);
        });
        if (!restored) {
            cluster.vouch(0, late);
        }
        cluster.commit(10).warm();

        cluster.machine(late).powerOff();
        cluster.machine(late).disk().restore(abandoned);
        cluster.start(late);
        cluster.warm();

        assertSoftly(promise -> IntStream.range(0, 5)
                .forEach(router ->
                        promise.assertThat(placementAt(router).replicasOf(0)).containsExactly(0, 1, 2)));
        cluster.commit(10);
        List.of(0, 1, 2).forEach(this::awaitReady);
    }

    @Test
    void anEmptiedRouterJoinsWhenOnlyTheShardsOtherReplicasAreLeftOfSix() {
        Cluster six = new Cluster(1, 6, 1, 3, Cluster.SMALL).startAll().commit(50);
        List.of(2, 3, 4, 5).forEach(router -> six.machine(router).powerOff());
        six.machine(2).disk().erase();

        six.start(2);

        six.commit(10).awaitReady();
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 6})
    void oneSurvivorRestoresAClusterThatHasRetiredAllButThreeOfItsFirstRouters(int routers) {
        Cluster shrunk = new Cluster(1, routers, 1, 3, Cluster.SMALL).startAll().commit(50);
        IntStream.range(3, routers).forEach(router -> change(shrunk, 0, now -> PlacementPlanner.retire(now, router)));
        shrunk.warm();
        IntStream.range(0, routers).forEach(router -> shrunk.machine(router).powerOff());
        List.of(1, 2).forEach(router -> shrunk.machine(router).disk().erase());

        FOUNDERS.forEach(shrunk::start);
        shrunk.world.runFor(Duration.ofSeconds(3));

        assertThat(shrunk.status(0).waitingFor()).endsWith("--accept-loss");
        shrunk.vouch(0, 0);
        assertThat(shrunk.commit(10).awaitReady().ledger(1).count).isGreaterThanOrEqualTo(60);
    }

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

    @Test
    @ExpectedToFail(
            value = "Nothing tells this from a restore of the whole cluster",
            withExceptions = MultipleFailuresError.class)
    void norDoTheyWhileTheAddedRoutersAreDown() {
        Cluster grown = grownAwayFromRestoredRouters();
        IntStream.range(3, 6).forEach(router -> grown.machine(router).powerOff());

        FOUNDERS.forEach(grown::startOnItsOwnHistory);
        grown.warm();

        assertSoftly(promise -> promise.assertThat(grown.leaders(0)).isEmpty());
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
        grown.warm().warm();

        assertThat(IntStream.range(0, 6).mapToObj(grown::status))
                .allMatch(status -> status.waitingFor().endsWith(NextStep.CHOOSE_A_HISTORY));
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
    void aRestoredClusterThatHasForgottenItsFirstVersionsKeepsItsShard() {
        Cluster grown = grownAwayFromRestoredRouters();
        ADDED.forEach(router -> grown.machine(router).powerOff());
        FOUNDERS.forEach(grown::startOnItsOwnHistory);
        long entries = commitAmong(grown, FOUNDERS);
        IntStream.range(0, Lineage.VERSIONS_MAX).forEach(time -> change(grown, 0, now -> now));

        ADDED.forEach(grown::start);
        grown.warm();
        ADDED.forEach(router -> grown.machine(router).powerOff());

        assertThat(commitAmong(grown.warm().warm(), FOUNDERS)).isGreaterThanOrEqualTo(entries + 10);
    }

    @Test
    @ExpectedToFail(value = "It passes for routers that were only away", withExceptions = MultipleFailuresError.class)
    void soDoesOneBesideAddedRoutersThatHaveForgottenTheirs() {
        Cluster grown = grownAwayFromRestoredRouters();
        ADDED.forEach(router -> grown.host(router).kill());
        FOUNDERS.forEach(grown::startOnItsOwnHistory);
        commitAmong(grown, FOUNDERS);
        FOUNDERS.forEach(router -> grown.host(router).kill());
        ADDED.forEach(grown::start);
        commitAmong(grown, ADDED);
        IntStream.range(0, Lineage.VERSIONS_MAX).forEach(time -> change(grown, 3, now -> now));

        FOUNDERS.forEach(grown::startOnItsOwnHistory);
        grown.warm();

        assertSoftly(promise -> promise.assertThat(
                        grown.run(0).replication.peers().placement().get().replicasOf(0))
                .isEqualTo(FOUNDERS));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, Lineage.VERSIONS_MAX})
    void oneAddedRouterThatMissedARestoreStopsNothing(int versionsBeforeIt) {
        Cluster grown = grownAwayFromRestoredRouters(versionsBeforeIt);
        ADDED.forEach(router -> grown.machine(router).powerOff());
        FOUNDERS.forEach(grown::startOnItsOwnHistory);
        grown.warm();

        grown.start(5);

        assertThat(grown.world.runUntil(() -> grown.leaders(0).isEmpty(), Duration.ofSeconds(10)))
                .isFalse();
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

    private static void change(Cluster cluster, int at, UnaryOperator<Placement> command) {
        CompletableFuture<?> done =
                cluster.run(at).replication.placementKeeper().change(command);
        cluster.await(done::isDone);
        assertThat(done).isCompleted();
    }

    private void place(long epoch, Integer... routers) {
        ShardPlacement step = new ShardPlacement(epoch, List.of(routers), List.of(), List.of(routers), routers[0]);
        change(cluster, 4, now -> now.with(0, step));
    }

    private Placement placementAt(int router) {
        return cluster.run(router).replication.peers().placement().get();
    }

    private void awaitReady(int router) {
        cluster.await(
                () -> cluster.ledger(router) != null && cluster.status(router).ready());
    }

    private boolean answers(String service) {
        List<Link> opened = new ArrayList<>();
        Loop loop = cluster.host(1).newLoop("asker");
        loop.execute(() -> cluster.run(1).replication.peers().keepLinked(0, service, loop, new Link.Handler() {
            @Override
            public void opened(Link link) {
                opened.add(link);
            }

            @Override
            public void received(byte[] frame) {}

            @Override
            public void closed() {}
        }));
        cluster.world.runFor(Duration.ofMillis(200));
        return !opened.isEmpty();
    }
}
