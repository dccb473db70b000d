package io.crossvenue.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.virtual.Conditions;
import io.crossvenue.virtual.Delay;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All times here are the simulator's. */
class LeadershipTest {
    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void aKilledLeaderIsReplacedAtOnceInOneTerm(int routers) {
        for (int seed = 0; seed < 20; seed++) {
            assertThat(failover(
                            seed,
                            routers,
                            cluster -> cluster.host(cluster.leader()).kill()))
                    .isLessThan(Duration.ofMillis(70));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void aPausedLeaderIsReplacedAfterTheTimeoutInOneTerm(int routers) {
        for (int seed = 0; seed < 20; seed++) {
            assertThat(failover(
                            seed,
                            routers,
                            cluster -> cluster.host(cluster.leader()).pause()))
                    .isLessThan(Duration.ofMillis(330));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRouterThatHasJustRestartedIsNotTheFirstToTakeOver(boolean handedOver) {
        Cluster cluster = Cluster.running(3).warm();
        cluster.host(0).kill();
        cluster.commit(10).warm().start(0);
        HashChain leader = cluster.awaitReady().warm().ledger(1);

        if (handedOver) {
            leader.onLoop(leader.replica::handOver);
        } else {
            cluster.host(1).kill();
        }
        cluster.world.runFor(Duration.ofMillis(10));

        assertThat(cluster.leader(0)).isEqualTo(2);
    }

    @Test
    void theLogBetweenSnapshotsFollowsTheSizeOfTheState() {
        Function<Integer, Long> snapshotsFor = stateBytes -> {
            Cluster cluster = new Cluster(1, 1, 1, 1, Options.DEFAULT.withSegmentBytes(1 << 20));
            cluster.referees.get(0).snapshotBytes = stateBytes;
            HashChain leader = cluster.startAll().awaitReady().ledger(0);
            for (int entry = 0; entry < 100; entry++) {
                leader.propose(110 << 10);
                cluster.world.runFor(Duration.ofMillis(20));
            }
            return cluster.count(ReplicationEvent.SNAPSHOT_SAVED);
        };

        assertThat(snapshotsFor.apply(100)).isEqualTo(10);
        assertThat(snapshotsFor.apply(2 << 20)).isEqualTo(3);
    }

    @Test
    void aReplicaIsLoadingOnlyUntilItNeedsOthersOrHasJoined() {
        Cluster cluster = new Cluster(1, 3, 1, 3, Cluster.SMALL);
        cluster.start(0);
        cluster.world.runUntil(() -> cluster.ledger(0) != null, Duration.ofSeconds(1));
        assertThat(cluster.status(0).loading()).isTrue();

        cluster.world.runFor(Duration.ofMillis(100));
        assertThat(cluster.status(0).loading()).as("%s", cluster.status(0)).isFalse();

        cluster.start(1);
        cluster.start(2);
        assertThat(cluster.awaitReady().status(0).loading()).isFalse();
    }

    @Test
    void anIsolatedLeaderConfirmsNoReadAndStepsDown() {
        Cluster cluster = Cluster.running(3).warm();
        int leader = cluster.leader();
        cluster.run(leader).replication.peers().isolate(true);

        cluster.ledger(leader).read();
        cluster.world.runFor(Duration.ofMillis(350));

        assertThat(cluster.ledger(leader).leads()).isFalse();
        assertThat(cluster.referees.get(0).reads).isZero();
        cluster.commit(10).run(leader).replication.peers().isolate(false);
        cluster.awaitReady();
    }

    @Test
    void shortStallsOfTheLeaderAndLongPausesOfAFollowerCauseNoElection() {
        Cluster cluster = Cluster.running(3).warm();
        for (int round = 0; round < 20; round++) {
            cluster.stallShard(cluster.leader(), Duration.ofMillis(120));
            cluster.commit(20).host(cluster.follower(1 + round % 2)).pauseFor(Duration.ofSeconds(3));
            cluster.commit(20).world.runFor(Duration.ofMillis(3517));
        }

        assertThat(cluster.referees.get(0).terms).hasSize(1);
    }

    @Test
    void aBacklogThatStallsEachNewLeaderDoesNotKeepTheElectionsGoing() {
        Cluster cluster = Cluster.running(3).warm();
        Set<Long> terms = cluster.referees.get(0).terms;

        for (int stalled = 0; stalled < terms.size() && stalled < 10; stalled++) {
            int known = terms.size();
            int leader = cluster.leader();
            cluster.host(leader).pause();
            cluster.world.runUntil(() -> terms.size() > known, Duration.ofMillis(1500));
            cluster.host(leader).resume();
            cluster.world.runFor(Duration.ofMillis(10));
        }

        assertThat(terms).hasSize(3);
    }

    @Test
    void disksSlowerThanTheTimeoutStillElectALeaderAndKeepIt() {
        Cluster cluster = Cluster.running(3).warm();
        IntStream.range(0, 3)
                .forEach(router -> cluster.machine(router).disk().setSyncDelay(Delay.micros(400_000, 500_000)));

        cluster.host(cluster.leader()).kill();
        cluster.commit(200);

        assertThat(cluster.referees.get(0).terms).hasSize(2);
    }

    @Test
    void aNewEntryDoesNotWaitForTheAnswerToTheOneBefore() {
        Cluster cluster = Cluster.running(3);
        Conditions calm = Conditions.CALM;
        cluster.world.setConditions(
                new Conditions(Delay.micros(5000, 5000), calm.handoff(), calm.worker(), calm.sync(), 0));
        HashChain leader = cluster.ledger(cluster.leader());
        long before = leader.count;

        leader.propose(10);
        cluster.world.runFor(Duration.ofMillis(1));
        leader.propose(10);
        cluster.world.runFor(Duration.ofMillis(11));

        assertThat(leader.count).isEqualTo(before + 2);
    }

    @Test
    void followersApplyAnEntryWithoutWaitingForTheNextOrForAHeartbeat() {
        Cluster cluster = Cluster.running(3).awaitReady();
        for (int entry = 0; entry < 10; entry++) {
            cluster.commit(1).world.runFor(Duration.ofMillis(1));
            assertThat(cluster.ledger(cluster.follower(1)).count).isEqualTo(51 + entry);
        }
    }

    @Test
    void aHandoverFirstAppliesWhatWasProposedUnderTheOldLeader() {
        Cluster cluster = Cluster.running(3).warm();
        int old = cluster.leader();
        HashChain ledger = cluster.ledger(old);
        long before = ledger.count;

        IntStream.range(0, 5).forEach(entry -> ledger.propose(10));
        ledger.onLoop(ledger.replica::handOver);
        ledger.propose(10);
        cluster.world.runUntil(() -> !ledger.leads(), Duration.ofMillis(5));

        assertThat(ledger.count).isEqualTo(before + 5);
        cluster.world.runFor(Duration.ofMillis(5));
        assertThat(cluster.leader(0)).isNotIn(-1, old);
    }

    @Test
    void aLeaderWithTooMuchPendingStopsLeadingAndLeavesNoHole() {
        Cluster cluster = Cluster.running(3);
        HashChain ledger = cluster.ledger(cluster.leader());

        IntStream.range(0, 25_000).forEach(entry -> ledger.propose(1));
        cluster.world.runFor(Duration.ofSeconds(1));

        assertThat(cluster.count(ReplicationEvent.LOG_BACKED_UP)).isEqualTo(1);
        cluster.commit(10).awaitReady();
    }

    @Test
    void theLargestEntriesCommit() {
        Cluster cluster = Cluster.running(3);

        IntStream.range(0, 3).forEach(entry -> cluster.ledger(cluster.leader()).propose((16 << 20) - 8));

        cluster.await(() -> cluster.referees.get(0).count() == 53);
        assertThat(cluster.awaitReady().referees.get(0).terms).hasSize(1);
    }

    @Test
    void leadersAreSpreadAndGoHomeSomeTimeAfterARestart() {
        Cluster cluster = new Cluster(1, 4, 4, 3, Cluster.SMALL).startAll().awaitReady();
        Supplier<List<Integer>> leaders =
                () -> IntStream.range(0, 4).mapToObj(cluster::leader).toList();
        assertThat(leaders.get()).containsExactly(0, 1, 2, 3);

        cluster.host(2).kill();
        cluster.commit(10).start(2);
        cluster.awaitReady().warm();
        assertThat(leaders.get()).containsExactly(0, 1, 3, 3);

        cluster.warm();
        assertThat(leaders.get()).containsExactly(0, 1, 2, 3);
    }

    @Test
    void aFirstChoiceAsksForNoShardBackWhileItIsCold() {
        Cluster cluster = new Cluster(1, 3, 2, 3, Cluster.SMALL).startAll().awaitReady();
        cluster.host(0).kill();
        cluster.warm().start(0);

        cluster.run(0).replication.setCold(true);
        assertThat(cluster.awaitReady().warm().warm().warm().leader(0)).isNotIn(-1, 0);

        cluster.run(0).replication.setCold(false);
        assertThat(cluster.warm().warm().leader(0)).isZero();
    }

    @Test
    void aFirstChoiceThatIsLessFitGivesUpTheLeadAndAsksForItOnlyOnceItIsFitAgain() {
        Cluster cluster = new Cluster(1, 3, 2, 3, Cluster.SMALL).startAll().awaitReady();
        HashChain first = cluster.ledger(0);
        first.onLoop(first.replica::handOverToFitter);
        assertThat(cluster.warm().leader(0)).as("when no other is fitter").isZero();

        first.unfitRouter = 0;
        first.onLoop(first.replica::handOverToFitter);
        assertThat(cluster.warm().warm().warm().leader(0)).isEqualTo(1);

        first.unfitRouter = -1;
        assertThat(cluster.warm().warm().leader(0)).isZero();
    }

    private static Duration failover(int seed, int routers, Consumer<Cluster> fault) {
        Cluster cluster = new Cluster(seed, routers, 1, routers, Cluster.SMALL)
                .startAll()
                .warm()
                .commit(20 + seed * 7);
        TreeSet<Long> terms = new TreeSet<>(cluster.referees.get(0).terms);
        long startNs = cluster.world.nowNs();

        fault.accept(cluster);
        cluster.await(() -> cluster.referees.get(0).terms.size() > terms.size());

        assertThat(cluster.referees.get(0).terms).as("no split vote").contains(terms.last() + 1);
        return Duration.ofNanos(cluster.world.nowNs() - startNs);
    }
}
