package io.crossvenue.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.virtual.Storage;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One shard begins on routers 0, 1 and 2 of five, and router 0 leads. The referee objects to any entry that is lost. */
@Tag("slow")
class NewcomerTest {
    private static final List<Integer> MOVED = List.of(0, 1, 3);
    private static final List<Integer> GROWN = List.of(0, 1, 2, 3, 4);

    private Cluster cluster = running(1);

    private static Cluster running(long seed) {
        return new Cluster(seed, 5, 1, 3, Cluster.SMALL).startAll().commit(50).warm();
    }

    static Stream<Arguments> everyRouterAtEveryMoment() {
        return Stream.of(MOVED, GROWN)
                .flatMap(step -> IntStream.range(0, 4)
                        .boxed()
                        .flatMap(victim -> IntStream.of(0, 1, 2, 3, 5, 8, 12, 20, 45, 55, 70)
                                .mapToObj(afterMs -> Arguments.of(step, victim, afterMs))));
    }

    @ParameterizedTest
    @MethodSource("everyRouterAtEveryMoment")
    void oneCrashAfterAStepStopsNothing(List<Integer> routers, int victim, int afterMs) {
        cluster = running(4 * afterMs + victim);
        step(routers);
        cluster.world.runFor(Duration.ofMillis(afterMs));
        cluster.machine(victim).powerOff();

        routers.stream().filter(router -> router != victim).forEach(this::awaitReady);
        cluster.commit(20);
    }

    @ParameterizedTest
    @MethodSource("everyRouterAtEveryMoment")
    void norDoesOneBesideARestart(List<Integer> routers, int restarted, int afterMs) {
        cluster = running(4 * afterMs + restarted);
        int victim = restarted == 0 ? 1 : 0;
        step(routers);
        cluster.world.runFor(Duration.ofMillis(afterMs));

        cluster.host(restarted).kill();
        cluster.machine(victim).powerOff();
        cluster.world.runFor(Duration.ofSeconds(3));
        cluster.start(restarted);

        cluster.commit(20);
    }

    /** One of these moments falls between its joining and the first write of its witness. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNewcomerMayRestartAtAnyMomentOfItsInheritance(boolean onceItHasTheLog) {
        for (int afterMicros = 0; afterMicros < 9_000; afterMicros += 100) {
            cluster = running(1);
            step(MOVED);
            if (onceItHasTheLog) {
                cluster.world.runUntil(() -> cluster.world.countOf(ReplicationEvent.INHERITED) > 0, Cluster.PATIENCE);
            }
            cluster.world.runFor(Duration.ofNanos(afterMicros * 1_000L));

            cluster.host(3).kill();
            cluster.machine(0).powerOff();
            cluster.start(3);

            cluster.commit(5);
        }
    }

    @Test
    void aLeaverThatRestartsDoesNotGiveItsLifeTwice() {
        cluster.host(1).pause();
        step(MOVED);
        awaitReady(3);
        cluster.host(2).kill();
        cluster.start(2);
        commitOnlyOnTheLeaderAndTheNewcomer();

        assertThat(cluster.commitsAnything()).isFalse();
        assertThat(cluster.count(ReplicationEvent.INHERITED)).isOne();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDiskThatIsLostAtAStepNeedsNoOperator(boolean grown) {
        step(grown ? GROWN : MOVED);
        empty(1);

        awaitReady(1);
        awaitReady(3);
        cluster.commit(20);
        assertThat(cluster.ledger(1).replica.lossWarnings()).noneMatch(each -> each.kind() == LossWarning.Kind.LOSS);
    }

    /** At some of these moments both newcomers are copying from that router. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void norDoesOneThatIsLostWhileTwoNewcomersInherit(int victim) {
        for (int afterMicros = 0; afterMicros < 6_000; afterMicros += 200) {
            cluster = running(afterMicros + victim);
            step(GROWN);
            cluster.world.runFor(Duration.ofNanos(afterMicros * 1_000L));
            empty(victim);

            GROWN.forEach(this::awaitReady);
            cluster.commit(20);
        }
    }

    @Test
    void theNewcomerHasWhatOnlyTheLeaverAndTheDeadLeaderHad() {
        cluster.host(1).kill();
        cluster.commit(20);
        step(MOVED);
        cluster.await(() -> placementAt(2).replicasOf(0).equals(MOVED));
        cluster.host(0).kill();
        cluster.start(1);

        assertThat(cluster.commit(20).ledger(cluster.leader()).count).isGreaterThanOrEqualTo(90);
    }

    @Test
    void aNewcomerThatLosesItsDiskDoesNotInheritTwice() {
        step(MOVED);
        awaitReady(3);
        commitOnlyOnTheLeaderAndTheNewcomer();

        assertThat(cluster.commitsAnything()).isFalse();
        assertThat(cluster.count(ReplicationEvent.INHERITED)).isOne();
        cluster.start(0);
        cluster.commit(10);
    }

    @Test
    void aLifeThatARecoveryHasEndedCountsForNothingWhenItIsInherited() {
        cluster.run(2).replication.peers().cut(3, true);
        step(MOVED);
        awaitReady(3);
        commitOnlyOnTheLeaderAndTheNewcomer();
        cluster.run(2).replication.peers().cut(3, false);

        assertThat(cluster.commitsAnything()).isFalse();
        cluster.start(0);
        awaitReady(3);
        cluster.commit(10);
    }

    @Test
    void aNewcomerThatHasALogOfItsOwnKeepsIt() {
        cluster.run(2).replication.peers().cut(3, true);
        step(MOVED);
        awaitReady(3);
        cluster.commit(20).machine(3).powerOff();
        cluster.host(1).kill();
        cluster.run(2).replication.peers().cut(3, false);

        cluster.start(3);

        assertThat(cluster.warm().count(ReplicationEvent.INHERITED)).isZero();
    }

    /** A router that was away for two steps can find itself in another rank, and then uses its folder again. */
    @Test
    void aReplicaThatStaysInAnotherRankLeavesNothing() {
        step(List.of(0, 2, 3));

        assertThat(cluster.warm().count(ReplicationEvent.INHERITED)).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLateLeaverIsHeardUnlessTheNewcomerHasToldAPeerThatItIsEmpty(boolean asked) {
        cluster.host(2).pause();
        step(MOVED);
        cluster.host(1).kill();
        cluster.warm();
        if (asked) {
            cluster.machine(0).powerOff();
            cluster.start(0);
            cluster.warm();
        }
        cluster.host(2).resume();
        cluster.warm();

        assertThat(cluster.count(ReplicationEvent.INHERITED)).isEqualTo(asked ? 0 : 1);
        assertThat(cluster.commitsAnything()).isEqualTo(!asked);
    }

    /** Routers 2, 3 and 4 could elect a leader that lacks the entry. Here only the followers are told of the step. */
    @Test
    void aLeaderThatStillCountsThreeCommitsNothingWithFollowersThatCountFive() {
        Placement grown = placementAt(0).with(0, new ShardPlacement(1, GROWN, List.of(3, 4), GROWN, 0));
        List.of(1, 2)
                .forEach(router ->
                        cluster.run(router).replication.peers().placement().set(grown));
        cluster.world.runFor(Duration.ofMillis(10));

        assertThat(cluster.commitsAnything()).isFalse();
    }

    /** Each history gave the newcomer the same generation, and the one that was given up wrote more batches. */
    @Test
    void aNewcomersWitnessDoesNotVouchForItsDiskFromBeforeARestore() {
        List<Storage.Image> backups = GROWN.stream()
                .map(router -> cluster.machine(router).disk().copy())
                .toList();
        step(GROWN);
        GROWN.forEach(this::awaitReady);
        Storage.Image abandoned = diskAfterManyBatches(4);
        GROWN.forEach(router -> cluster.machine(router).powerOff());
        cluster.referees.get(0).forgive(50);
        GROWN.forEach(router -> cluster.machine(router).disk().restore(backups.get(router)));
        cluster.startAll().commit(1).warm();
        step(GROWN);
        GROWN.forEach(this::awaitReady);

        assertRecoversFrom(abandoned, 4);
    }

    /** The replica comes back with the generation that it left with, and counts its batches from the start. */
    @Test
    void norForItsDiskFromWhenItLastHadTheShard() {
        Storage.Image earlier = diskAfterManyBatches(2);
        step(MOVED);
        awaitReady(3);
        cluster.commit(10).host(2).kill();
        cluster.start(2);
        List<Integer> back = List.of(0, 1, 2);
        MoveTest.change(cluster.warm(), 4, now -> now.with(0, new ShardPlacement(2, back, List.of(2), back, 0)));
        awaitReady(2);

        assertRecoversFrom(earlier, 2);
    }

    private Storage.Image diskAfterManyBatches(int router) {
        IntStream.range(0, 40).forEach(batch -> cluster.commit(1));
        return cluster.warm().machine(router).disk().copy();
    }

    private void assertRecoversFrom(Storage.Image old, int router) {
        cluster.commit(1).warm().host(router).kill();
        cluster.machine(router).disk().restore(old);
        assertThat(cluster.count(ReplicationEvent.DISK_BEHIND_WITNESS)).isZero();

        cluster.start(router);

        assertThat(cluster.warm().count(ReplicationEvent.DISK_BEHIND_WITNESS)).isPositive();
        awaitReady(router);
        cluster.commit(10);
    }

    /** Leaves router 1, which lacks those entries, the leaver, and a newcomer with an empty disk. */
    private void commitOnlyOnTheLeaderAndTheNewcomer() {
        cluster.host(1).kill();
        cluster.commit(20);
        cluster.host(0).kill();
        cluster.start(1);
        empty(3);
    }

    private void empty(int router) {
        cluster.machine(router).powerOff();
        cluster.machine(router).disk().erase();
        cluster.start(router);
    }

    /** Returns as soon as any router has stored it. */
    @SuppressWarnings("FutureReturnValueIgnored")
    private void step(List<Integer> routers) {
        List<Integer> joining = routers.stream().filter(router -> router > 2).toList();
        ShardPlacement step = new ShardPlacement(1, routers, joining, routers, 0);
        cluster.run(4).replication.placementKeeper().change(now -> now.with(0, step));
        cluster.await(() -> IntStream.range(0, 5)
                .anyMatch(router -> placementAt(router).replicasOf(0).equals(routers)));
    }

    private Placement placementAt(int router) {
        return cluster.run(router).replication.peers().placement().get();
    }

    private void awaitReady(int router) {
        cluster.await(
                () -> cluster.ledger(router) != null && cluster.status(router).ready());
    }
}
