package io.crossvenue.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.virtual.Delay;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A shard on routers 0, 1 and 2 moves from router 2 to router 3. Router 1 loses its disk while router 2 is away, so two of
 * the three replicas are empty. The referee objects to any entry that is lost.
 */
class LateLeaverTest {
    private static final List<Integer> MOVED = List.of(0, 1, 3);
    private static final int LEAVER = 2;
    private static final int NEWCOMER = 3;

    private Cluster cluster = running(1);

    private static Cluster running(long seed) {
        return new Cluster(seed, 5, 1, 3, Cluster.SMALL).startAll().commit(50).warm();
    }

    @ParameterizedTest
    @CsvSource({"1, false", "2, false", "3, false", "4, true", "5, true", "6, true"})
    void whatOnlyTheLeaverHasComesBackWithNoOperator(long seed, boolean newcomerRestarts) {
        cluster = running(seed);
        leaveEntriesOnlyOnTheLeaver();
        if (newcomerRestarts) {
            cluster.host(NEWCOMER).kill();
            cluster.start(NEWCOMER);
            cluster.warm();
        }

        cluster.start(LEAVER);

        assertWholeWithNoLossDeclared(MOVED, 70);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLeaverThatMissedTheStepNeedsNoOperatorEither(boolean rebooted) {
        if (rebooted) {
            cluster.machine(LEAVER).powerOff();
        } else {
            cluster.host(LEAVER).kill();
        }
        stepAndLoseADisk(MOVED);

        cluster.start(LEAVER);

        assertWholeWithNoLossDeclared(MOVED, 50);
    }

    @Test
    void norDoesAFormerReplicaThatWasAwayWhileThreeBecameFive() {
        List<Integer> grown = List.of(0, 1, 2, 3, 4);
        cluster.host(2).kill();
        List.of(3, 4).forEach(newcomer -> cluster.run(1).replication.peers().cut(newcomer, true));
        step(grown);
        empty(1);
        cluster.warm();

        cluster.start(2);

        assertWholeWithNoLossDeclared(grown, 50);
    }

    /** A reboot of either ends the proof that the newcomer has never voted. */
    @ParameterizedTest
    @CsvSource({"2, 1", "2, 3", "3, 1", "3, 3"})
    void anAcceptedLossStillTakesTheLeaversLog(int rebooted, int vouchedAt) {
        leaveEntriesOnlyOnTheLeaver();
        cluster.machine(rebooted).powerOff();
        List.of(LEAVER, NEWCOMER).stream()
                .filter(router -> !cluster.host(router).alive())
                .forEach(cluster::start);
        assertThat(cluster.warm().status(vouchedAt).waitingFor()).endsWith("--accept-loss");

        cluster.vouch(vouchedAt, vouchedAt);

        assertWhole(MOVED, 70);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anAcceptedLossWaitsForTheLeaverUnlessThatIsVouchedAwayToo(boolean returns) {
        leaveEntriesOnlyOnTheLeaver();
        cluster.machine(LEAVER).powerOff();

        cluster.vouch(NEWCOMER, NEWCOMER);

        assertThat(cluster.commitsAnything()).isFalse();
        assertThat(cluster.status(NEWCOMER).waitingFor()).contains("Next: start router 2");
        if (returns) {
            cluster.start(LEAVER);
        } else {
            cluster.referees.get(0).forgive(50);
            cluster.vouch(NEWCOMER, LEAVER);
        }
        assertWhole(MOVED, returns ? 70 : 50);
    }

    /** Router 1 has the operator's word, and is slow to install the log. The newcomer must not go on with router 0's meanwhile. */
    @Test
    void aReplicaThatCannotReachTheLeaverGetsItsLogFromTheOneThatDid() {
        onlyRouterOneGetsTheLeaversLog();
        cluster.machine(1).disk().setSyncDelay(Delay.micros(500_000, 500_000));

        cluster.vouch(1, 1);

        assertWhole(MOVED, 70);
    }

    @Test
    void andTheOneThatDidFollowsAPeerThatWasToldToGoOnWithoutIt() {
        onlyRouterOneGetsTheLeaversLog();
        cluster.machine(NEWCOMER).disk().setSyncDelay(Delay.micros(500_000, 500_000));
        cluster.referees.get(0).forgive(50);

        cluster.vouch(NEWCOMER, LEAVER);
        cluster.vouch(NEWCOMER, NEWCOMER);

        assertWhole(MOVED, 50);
        assertThat(cluster.ledger(cluster.leader()).count).isLessThan(70);
    }

    /** The newcomer heard of router 1's log before that was lost, and misses the word to go on without the leaver. */
    @Test
    void whatAPeerHadBeforeItLostItsDiskIsNoSignThatItTookTheLeaversLog() {
        leaveEntriesOnlyOnTheLeaver();
        cluster.machine(LEAVER).powerOff();
        cluster.start(LEAVER);
        assertThat(cluster.warm().status(NEWCOMER).waitingFor()).endsWith("--accept-loss");
        cluster.machine(1).disk().setSyncDelay(Delay.micros(500_000, 500_000));
        cluster.referees.get(0).forgive(50);

        cluster.vouch(1, LEAVER);
        cluster.vouch(1, 1);

        assertWhole(MOVED, 50);
        assertThat(MOVED).allMatch(router -> cluster.ledger(router).count < 70);
    }

    /** Both have their word before router 0 returns, so they reach their verdicts at the same moment. */
    @ParameterizedTest
    @CsvSource({"1, 1", "1, 3", "3, 1", "3, 3"})
    void twoReplicasThatWereToldDifferentThingsTakeOneHistory(int toldWithout, int slow) {
        awaitAVouchWithTheLeaverBack();
        cluster.host(0).kill();
        cluster.warm().machine(slow).disk().setSyncDelay(Delay.micros(300_000, 300_000));

        cluster.vouch(toldWithout, LEAVER);
        cluster.vouch(1, 1);
        cluster.vouch(NEWCOMER, NEWCOMER);
        cluster.start(0);

        assertOneHistory();
    }

    /** Router 1 has its turn, and cannot finish its copy of router 0's log until that router is restarted. */
    @Test
    void aReplicaWaitsForThePeerThatIsChoosingAndNamesIt() {
        awaitAVouchWithTheLeaverBack();
        cluster.hangFiles(0);
        cluster.vouch(1, LEAVER);
        cluster.vouch(1, 1);

        cluster.vouch(NEWCOMER, NEWCOMER);

        cluster.await(() -> cluster.status(NEWCOMER).waitingFor().endsWith("follow the status of router 1"));
        cluster.host(0).kill();
        cluster.start(0);
        assertOneHistory();
    }

    /** The leaver's log is then only an old copy of that replica, and two disks of three have really been lost. */
    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void theLeaversLogDoesNotHideTheLossOfANewcomerThatHasVoted(boolean inherited, boolean leaverReboots) {
        if (!inherited) {
            cluster.host(LEAVER).kill();
        }
        step(MOVED);
        awaitReady(NEWCOMER);
        cluster.host(0).kill();
        cluster.commit(20);
        if (leaverReboots) {
            cluster.machine(LEAVER).powerOff();
        }

        empty(1);
        empty(NEWCOMER);
        cluster.start(0);
        if (!cluster.warm().host(LEAVER).alive()) {
            cluster.start(LEAVER);
        }

        assertThat(cluster.warm().commitsAnything()).isFalse();
        assertThat(cluster.status(NEWCOMER).waitingFor()).endsWith("--accept-loss");
    }

    /** Router 0 misses twenty entries, and the newcomer finds nobody to inherit from. */
    private void leaveEntriesOnlyOnTheLeaver() {
        cluster.host(0).kill();
        cluster.commit(20).run(LEAVER).replication.peers().cut(NEWCOMER, true);
        step(MOVED);
        cluster.warm().host(LEAVER).kill();
        empty(1);
        cluster.start(0);
        assertThat(cluster.warm().commitsAnything()).isFalse();
    }

    /** The referee then takes either history, but only one. */
    private void awaitAVouchWithTheLeaverBack() {
        leaveEntriesOnlyOnTheLeaver();
        cluster.machine(LEAVER).powerOff();
        cluster.start(LEAVER);
        assertThat(cluster.warm().status(NEWCOMER).waitingFor()).endsWith("--accept-loss");
        cluster.referees.get(0).forgive(50);
    }

    private void assertOneHistory() {
        assertWhole(MOVED, 50);
        cluster.warm();
        assertThat(MOVED.stream().map(router -> cluster.ledger(router).hash).distinct())
                .hasSize(1);
    }

    private void onlyRouterOneGetsTheLeaversLog() {
        leaveEntriesOnlyOnTheLeaver();
        cluster.run(NEWCOMER).replication.peers().cut(LEAVER, true);
        cluster.start(LEAVER);
        assertThat(cluster.warm().status(1).waitingFor()).endsWith("--accept-loss");
    }

    /** The newcomer hears nothing from router 1 before that has lost its disk. */
    private void stepAndLoseADisk(List<Integer> routers) {
        cluster.run(1).replication.peers().cut(NEWCOMER, true);
        step(routers);
        empty(1);
        assertThat(cluster.warm().commitsAnything()).isFalse();
    }

    private void assertWholeWithNoLossDeclared(List<Integer> routers, int entries) {
        assertWhole(routers, entries);
        assertThat(cluster.ledger(cluster.leader()).replica.lossWarnings())
                .noneMatch(warning -> warning.kind() == LossWarning.Kind.LOSS);
    }

    private void assertWhole(List<Integer> routers, int entries) {
        routers.forEach(this::awaitReady);
        assertThat(cluster.ledger(cluster.leader()).count).isGreaterThanOrEqualTo(entries);
        cluster.commit(10);
    }

    private void step(List<Integer> routers) {
        List<Integer> joining = routers.stream().filter(router -> router > 2).toList();
        MoveTest.change(cluster, 4, now -> now.with(0, new ShardPlacement(1, routers, joining, routers, 0)));
    }

    private void empty(int router) {
        cluster.machine(router).powerOff();
        cluster.machine(router).disk().erase();
        cluster.start(router);
    }

    private void awaitReady(int router) {
        cluster.await(
                () -> cluster.ledger(router) != null && cluster.status(router).ready());
    }
}
