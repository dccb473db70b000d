package io.crossvenue.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.crossvenue.virtual.Step;
import io.crossvenue.virtual.Storage;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * All routers are restored and go on. Some then get back the disks that they had before, whose logs went on for more
 * terms and whose snapshots are further on. The referee fails a test if any router applies that history again.
 */
class OldDiskTest {
    private static final long DAY_MILLIS = 86_400_000;

    private Cluster cluster;
    private List<Storage.Image> abandoned;
    private Runnable beforeTheBackups = () -> {};
    private Runnable afterTheBackups = () -> {};

    /** With the clocks put back, the terms cannot tell which history is the newer. */
    @ParameterizedTest
    @CsvSource({"3,1,false", "3,1,true", "5,2,false", "5,2,true"})
    void besideAWorkingMajorityAnOldDiskCountsAsEmpty(int routers, int old, boolean clocksBack) {
        restoreAndGoOn(routers, clocksBack);

        IntStream.range(0, old).forEach(this::putBack);
        IntStream.range(0, old).forEach(cluster::start);
        cluster.commit(10).awaitReady();

        cutThePower();
        cluster.startAll().commit(10).awaitReady();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void afterAPowerCutOfAllTheRestoredHistoryStillWins(int old) {
        restoreAndGoOn(3, false);

        cutThePower();
        IntStream.range(0, old).forEach(this::putBack);

        cluster.startAll().commit(10).awaitReady();
    }

    @Test
    void aPowerCutWhileTheOldDiskIsOverwrittenBringsNothingBack() {
        restoreAndGoOn(3, false);
        for (int steps = 0; steps < 20; steps++) {
            putBack(0);
            cluster.start(0);
            cluster.host(0)
                    .atStep(
                            (step, peer) -> step == Step.WRITE || step == Step.SYNC || step == Step.RESHAPE,
                            steps,
                            cluster.machine(0)::powerOff);
            cluster.world.runFor(Duration.ofSeconds(1));
            cluster.machine(0).powerOff();
            cluster.start(0);
            cluster.commit(1).awaitReady();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aClockThatWasOnceFastDoesNotLetTheOldHistoryWin(int fast) {
        beforeTheBackups = () -> {
            cutThePower();
            cluster.startAll().host(fast).skewClock(DAY_MILLIS);
            cluster.awaitReady().host(fast).skewClock(0);
        };
        afterAPowerCutOfAllTheRestoredHistoryStillWins(1);
    }

    @ParameterizedTest
    @CsvSource({"3,1,false,false", "3,1,true,false", "5,2,true,false", "3,1,false,true", "3,2,false,true"})
    void anOldDiskBringsBackNoLossOfItsHistory(int routers, int old, boolean fastClock, boolean powerCut) {
        afterTheBackups = () -> {
            cutThePower();
            IntStream.range(1, routers)
                    .forEach(router -> cluster.machine(router).disk().erase());
            cluster.startAll().host(0).skewClock(fastClock ? DAY_MILLIS : 0);
            cluster.world.runFor(Duration.ofSeconds(2));
            cluster.vouch(0, 0);
            assertThat(warningsAt(cluster.awaitReady().leader())).contains(LossWarning.Kind.LOSS);
        };
        restoreAndGoOn(routers, false);

        if (powerCut) {
            cutThePower();
        }
        IntStream.range(0, old).forEach(this::putBack);
        IntStream.range(0, powerCut ? routers : old).forEach(cluster::start);
        cluster.commit(10).awaitReady();

        assertSoftly(promise -> IntStream.range(0, routers)
                .forEach(router ->
                        promise.assertThat(warningsAt(router)).containsExactly(LossWarning.Kind.UNWITNESSED_START)));
    }

    @Test
    void norInAPowerCutOneThatAFastClockDated() {
        anOldDiskBringsBackNoLossOfItsHistory(3, 1, true, true);
    }

    @Test
    void aNewerDiskThatOnceSawAVouchIsNotTakenForAnother() {
        cluster = Cluster.running(3).commit(10).awaitReady();
        Storage.Image older = copies().get(0);
        restoreOnlyRouter0(older);
        cluster.vouch(0, 0);
        Storage.Image newer = cluster.commit(10).awaitReady().machine(0).disk().copy();
        restoreOnlyRouter0(older);

        cluster.machine(0).powerOff();
        cluster.machine(0).disk().restore(newer);
        cluster.start(0);

        assertThat(cluster.commitsAnything()).isFalse();
        assertThat(cluster.status(1).waitingFor()).endsWith("--accept-loss");
    }

    private void restoreOnlyRouter0(Storage.Image backup) {
        cutThePower();
        cluster.machine(0).disk().restore(backup);
        List.of(1, 2).forEach(router -> cluster.machine(router).disk().erase());
        cluster.startAll().world.runFor(Duration.ofSeconds(3));
    }

    private List<LossWarning.Kind> warningsAt(int router) {
        return cluster.ledger(router).replica.lossWarnings().stream()
                .map(LossWarning::kind)
                .toList();
    }

    private void restoreAndGoOn(int routers, boolean clocksBack) {
        cluster = Cluster.running(routers).awaitReady();
        beforeTheBackups.run();
        List<Storage.Image> backups = copies();
        afterTheBackups.run();
        for (int term = 0; term < 6; term++) {
            HashChain leader = cluster.commit(100).awaitReady().ledger(cluster.leader());
            leader.onLoop(leader.replica::handOver);
            cluster.world.runFor(Duration.ofSeconds(2));
        }
        cluster.commit(10).awaitReady();
        abandoned = copies();
        cluster.referees.get(0).forgive(50);
        cluster.referees.get(0).terms.clear();
        cutThePower();
        IntStream.range(0, routers)
                .forEach(router -> cluster.machine(router).disk().restore(backups.get(router)));
        cluster.startAll();
        if (clocksBack) {
            IntStream.range(0, routers).forEach(router -> cluster.host(router).skewClock(-DAY_MILLIS));
        }
        cluster.commit(20).awaitReady();
        assertThat(cluster.referees.get(0).count()).isEqualTo(70);
    }

    private List<Storage.Image> copies() {
        return IntStream.range(0, cluster.size())
                .mapToObj(router -> cluster.machine(router).disk().copy())
                .toList();
    }

    private void cutThePower() {
        IntStream.range(0, cluster.size())
                .forEach(router -> cluster.machine(router).powerOff());
    }

    private void putBack(int router) {
        cluster.machine(router).powerOff();
        cluster.machine(router).disk().restore(abandoned.get(router));
    }
}
