package io.crossvenue.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.crossvenue.platform.Loop;
import io.crossvenue.replication.peer.Link;
import io.crossvenue.replication.placement.PlacementPlanner;
import io.crossvenue.virtual.Storage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One shard begins on routers 0, 1 and 2 of five. Each test takes a step by hand. */
class MoveTest {
    private static final List<Integer> FOUNDERS = List.of(0, 1, 2);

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
    void aCommandIsRefusedOnceTheLineageIsFull() {
        place(1, 0, 1, 3);
        long last = placementAt(4).version();
        Lineage almostFull = new Lineage(LongStream.rangeClosed(last - Lineage.VERSIONS_MAX + 2, last)
                .boxed()
                .toList());
        change(cluster, 4, now -> now.version() == last ? new Placement(almostFull, now.routers(), now.shards()) : now);

        CompletableFuture<?> oneMore =
                cluster.run(4).replication.placementKeeper().change(now -> now);
        cluster.await(oneMore::isDone);

        assertThatThrownBy(oneMore::join).hasCauseInstanceOf(IllegalArgumentException.class);
        cluster.commit(10);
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
        moveThenRestoreAndReturnALateDisk(backUpAll(), late, restored);
    }

    @Test
    void norDoesItStopTheShardIfTheBackupsHoldAPlacementThatNeverCommitted() {
        List.of(1, 2).forEach(router -> cluster.host(router).kill());
        CompletableFuture<?> lost = cluster.run(0).replication.placementKeeper().change(now -> now);
        cluster.world.runFor(Duration.ofMillis(50));
        assertThat(lost).isNotDone();
        List<Storage.Image> backups = backUpAll();
        cluster.host(0).kill();
        List.of(1, 2).forEach(cluster::start);
        cluster.commit(10).start(0);
        awaitReady(0);

        moveThenRestoreAndReturnALateDisk(backups, 4, true);
    }

    private List<Storage.Image> backUpAll() {
        return IntStream.range(0, 5)
                .mapToObj(router -> cluster.machine(router).disk().copy())
                .toList();
    }

    private void moveThenRestoreAndReturnALateDisk(List<Storage.Image> backups, int late, boolean restored) {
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

    static void change(Cluster cluster, int at, UnaryOperator<Placement> command) {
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
