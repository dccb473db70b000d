package io.crossvenue.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.replication.placement.PlacementPlanner;
import io.crossvenue.virtual.Delay;
import io.crossvenue.virtual.Storage;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Router 2 of three is away, and router 1 reboots. The referee objects to any entry that is lost. */
@Tag("slow")
class RebootTest {
    private Cluster cluster = running(1, Cluster.SMALL);

    private static Cluster running(long seed, Options options) {
        Cluster cluster =
                new Cluster(seed, 3, 1, 3, options).startAll().commit(50).warm();
        cluster.host(2).kill();
        return cluster.commit(10);
    }

    @Test
    void afterAPlannedStopItVotesAgainEachTime() {
        for (int reboots = 1; reboots <= 3; reboots++) {
            stop(1);
            cluster.host(0).kill();
            cluster.start(0);
            reboot(1);

            assertThat(cluster.commit(10).count(ReplicationEvent.WITNESS_RETURNED))
                    .isEqualTo(reboots);
        }
    }

    @Test
    void butNotOnADiskFromBeforeTheStop() {
        Storage.Image old = cluster.machine(1).disk().copy();
        cluster.commit(10);
        stop(1);
        cluster.machine(1).disk().restore(old);
        reboot(1);

        assertThat(cluster.commitsAnything()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norTwiceOnOneStop(boolean firstStartIsAReboot) {
        stop(1);
        Storage.Image atTheStop = cluster.machine(1).disk().copy();
        if (firstStartIsAReboot) {
            cluster.machine(1).powerOff();
        }
        cluster.start(1);
        cluster.commit(10).machine(1).powerOff();
        cluster.machine(1).disk().restore(atTheStop);
        cluster.start(1);

        assertThat(cluster.commitsAnything()).isFalse();
    }

    @Test
    void whileItsWitnessIsDepositedItDoesNotVoteOnItsOwn() {
        stop(1);
        cluster.host(0).kill();
        cluster.start(1);
        cluster.start(2);

        assertThat(cluster.commitsAnything()).isFalse();
        cluster.start(0);
        cluster.commit(10);
    }

    @Test
    void withAllOthersUpItKeepsItsWitness() {
        cluster.start(2);
        cluster.awaitReady().warm();
        stop(1);
        cluster.host(0).kill();
        cluster.start(1);

        assertThat(cluster.commitsAnything()).isTrue();
    }

    /** An earlier process of router 1 might have answered the keeper's claim, which its old life would not know of. */
    @Test
    void aKeeperThatRecoversDropsTheDeposit() {
        cluster = new Cluster(1, 5, 1, 5, Cluster.SMALL).startAll().commit(50).warm();
        cluster.host(3).kill();
        cluster.host(4).kill();
        Storage.Image old = cluster.commit(10).machine(0).disk().copy();
        cluster.commit(10);
        stop(1);
        cluster.host(0).kill();
        cluster.machine(0).disk().restore(old);
        List.of(0, 3, 4).forEach(cluster::start);
        cluster.awaitReady().commit(10);
        cluster.host(3).kill();
        cluster.host(4).kill();

        reboot(1);

        assertThat(cluster.commitsAnything()).isFalse();
        assertThat(cluster.count(ReplicationEvent.WITNESS_RETURNED)).isZero();
    }

    /** The disk is copied after so many events of the stop and the start. Router 1 then commits what only router 0 has too. */
    @Test
    void aDiskFromAnyStepOfAStopAndAStartLosesNothing() {
        for (int step = 0; step < 400; step += 1 + step / 40) {
            cluster = running(step, Cluster.SMALL);
            CompletableFuture<Void> deposited = cluster.run(1).replication.depositWitnesses();
            int[] left = {step};
            cluster.world.runUntil(() -> left[0]-- <= 0 || deposited.isDone(), Cluster.PATIENCE);
            if (deposited.isDone()) {
                reboot(1);
                cluster.world.runUntil(() -> left[0]-- <= 0, Cluster.PATIENCE);
            }
            Storage.Image copy = cluster.machine(1).disk().copy();
            cluster.host(1).kill();
            cluster.start(1);
            boolean wentOn = cluster.commitsAnything();

            cluster.machine(1).powerOff();
            cluster.machine(1).disk().restore(copy);
            cluster.start(1);

            assertThat(wentOn && cluster.commitsAnything()).as("step %d", step).isFalse();
            cluster.start(2);
            cluster.commit(5);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLastingWitnessOutlastsAPowerCutAndStillShowsAnOldDisk(boolean restored) {
        cluster = running(1, Cluster.SMALL.withLastingWitnessDir(Storage.SECOND_DEVICE));
        Storage.Image old = cluster.machine(1).disk().copy();
        List<LossWarning> warnings = cluster.commit(10).ledger(0).replica.lossWarnings();
        cluster.machine(1).powerOff();
        if (restored) {
            cluster.machine(1).disk().restore(old);
        }
        reboot(0);
        cluster.start(1);

        assertThat(cluster.commitsAnything()).isEqualTo(!restored);
        assertThat(cluster.ledger(0).replica.lossWarnings()).isEqualTo(warnings);
    }

    @Test
    void aMoveThatOnlyWaitsDoesNotKeepItFromVotingAgain() {
        cluster = new Cluster(1, 4, 1, 3, Cluster.SMALL).startAll().commit(50).warm();
        cluster.host(2).kill();
        cluster.commit(10).warm();
        MoveTest.change(cluster, 0, now -> PlacementPlanner.move(now, 0, 0, 3));
        cluster.warm().commit(10);

        stop(1);
        reboot(1);

        assertThat(cluster.warm().commitsAnything()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void aPeerWhoseDiskHasJustHungCountsAsAway(int hung) {
        cluster = Cluster.running(3).warm();
        cluster.machine(hung).disk().setSyncDelay(Delay.micros(600_000_000, 600_000_000));
        stop(1);
        cluster.machine(hung).powerOff();
        reboot(1);

        assertThat(cluster.warm().commitsAnything()).isTrue();
    }

    @Test
    void aRecoveringPeerDoesNotCostItTheWitness() {
        for (long seed = 1; seed <= 10; seed++) {
            cluster = new Cluster(seed, 5, 1, 5, Cluster.SMALL)
                    .startAll()
                    .commit(50)
                    .warm();
            cluster.host(4).kill();
            cluster.machine(3).powerOff();
            cluster.warm();
            stop(2);
            reboot(3);
            cluster.host(0).pause();
            reboot(2);
            cluster.warm().host(0).resume();

            assertThat(cluster.warm().commitsAnything()).as("seed %d", seed).isTrue();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void startsOnAWrongFolderLeaveTheWitnessForOneUseOnTheRightOne(boolean empty) {
        Storage.Image old = cluster.machine(1).disk().copy();
        cluster.commit(10);
        stop(1);
        Storage.Image right = cluster.machine(1).disk().copy();
        cluster.machine(1).powerOff();
        for (int starts = 0; starts < 2; starts++) {
            cluster.machine(1).disk().restore(old);
            if (empty) {
                cluster.machine(1).disk().erase();
            }
            cluster.start(1);
            assertThat(cluster.commitsAnything()).isFalse();
            cluster.host(1).kill();
        }

        cluster.machine(1).disk().restore(right);
        cluster.start(1);
        assertThat(cluster.warm().commitsAnything()).isTrue();

        cluster.host(1).kill();
        cluster.machine(1).disk().restore(right);
        cluster.start(1);
        assertThat(cluster.warm().commitsAnything()).isFalse();
    }

    /** The link breaks after so many events of the start, which may be between the keeper's answer and its arrival. */
    @Test
    void anAnswerThatIsLostIsGivenAgainButUsedOnlyOnce() {
        for (int step = 0; step < 200; step++) {
            cluster = running(1, Cluster.SMALL);
            stop(1);
            Storage.Image atTheStop = cluster.machine(1).disk().copy();
            reboot(1);
            int[] left = {step};
            cluster.world.runUntil(() -> cluster.run(1).replication != null && left[0]-- <= 0, Cluster.PATIENCE);
            cluster.run(1).replication.peers().isolate(true);
            cluster.world.runFor(Duration.ofSeconds(3));
            cluster.run(1).replication.peers().isolate(false);

            cluster.commit(5).host(1).kill();
            cluster.machine(1).disk().restore(atTheStop);
            cluster.start(1);
            assertThat(cluster.commitsAnything()).as("step %d", step).isFalse();
        }
    }

    @Test
    void soIsOneWhoseAskerDies() {
        for (int step = 0; step < 200; step++) {
            cluster = running(1, Cluster.SMALL);
            stop(1);
            Storage.Image atTheStop = cluster.machine(1).disk().copy();
            reboot(1);
            int[] left = {step};
            cluster.world.runUntil(() -> left[0]-- <= 0, Cluster.PATIENCE);
            cluster.host(1).kill();
            cluster.start(1);

            cluster.commit(5).host(1).kill();
            cluster.machine(1).disk().restore(atTheStop);
            cluster.start(1);
            assertThat(cluster.commitsAnything()).as("step %d", step).isFalse();
        }
    }

    @Test
    void aDepositFromAnEarlierLifeDoesNotReplaceTheWitnessOfALaterOne() {
        loseEntriesBehindAStaleDeposit(false);

        assertThat(cluster.status(1).waitingFor()).contains("which this router once synced");
    }

    @Test
    void norDoesItHideThatEntriesMayBeLostIfThatWitnessIsGone() {
        loseEntriesBehindAStaleDeposit(true);

        assertThat(cluster.ledger(4).replica.lossWarnings())
                .anyMatch(warning -> warning.text().startsWith("Routers [1, 2, 3] started with nothing to show"))
                .anyMatch(warning ->
                        warning.whatIsMissing().matches("If they were .* entry \\d+ of term \\d+ is missing."));
    }

    /** Router 0 keeps the deposit, and is cut off while router 1 recovers. Only routers 1 to 3 get the last entries. */
    private void loseEntriesBehindAStaleDeposit(boolean rebootsAgain) {
        cluster = new Cluster(1, 5, 1, 5, Cluster.SMALL).startAll().commit(50).warm();
        cluster.host(3).kill();
        cluster.host(4).kill();
        cluster.commit(10).warm();
        stop(1);
        Storage.Image atTheStop = cluster.machine(1).disk().copy();
        cluster.run(0).replication.peers().isolate(true);
        List.of(3, 4).forEach(cluster::start);
        reboot(1);
        cluster.await(() -> cluster.hasRecovered(1));
        cluster.warm().host(4).kill();
        cluster.commit(10).host(1).kill();

        if (rebootsAgain) {
            cluster.machine(1).powerOff();
        }
        cluster.machine(1).disk().restore(atTheStop);
        for (int router : List.of(2, 3)) {
            cluster.machine(router).powerOff();
            cluster.machine(router).disk().erase();
        }
        cluster.run(0).replication.peers().isolate(false);
        cluster.start(1);
        cluster.warm();
        List.of(2, 3, 4).forEach(cluster::start);
        cluster.warm();
    }

    @Test
    void aVouchGoesOnWithoutAPeerThatIsLinkedButWhoseDiskHasHung() {
        cluster = Cluster.running(3).warm();
        cluster.machine(2).disk().setSyncDelay(Delay.micros(600_000_000, 600_000_000));
        cluster.commit(10);
        reboot(1);
        cluster.vouch(1, 2);
        assertThat(cluster.commitsAnything())
                .as("a disk that is only slow is waited for")
                .isFalse();

        cluster.commit(10);

        assertThat(cluster.ledger(0).replica.lossWarnings())
                .anyMatch(warning -> warning.text().contains("without routers [2]"));
    }

    private void stop(int router) {
        cluster.await(cluster.run(router).replication.depositWitnesses()::isDone);
        cluster.host(router).kill();
    }

    private void reboot(int router) {
        cluster.machine(router).powerOff();
        cluster.start(router);
    }
}
