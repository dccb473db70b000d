package io.crossvenue.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.replication.node.Replication;
import io.crossvenue.virtual.Machine;
import io.crossvenue.virtual.Storage;
import io.crossvenue.virtual.VirtualHost;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A router number never has two votes, whatever becomes of the machine that it was on. */
class ReplacementTest {
    private final Cluster cluster = Cluster.running(3);

    @Test
    void anEmptyFolderLearnsTheNumberOfReplicasOnceAPeerRuns() {
        Cluster five = new Cluster(1, 5, 1, 3, Cluster.SMALL);
        five.machine(0).disk().erase();
        VirtualHost empty = five.machine(0).start();
        Membership guessed =
                new Membership(0, five.membership(0, five.machine(0)).routers(), 1, 5);

        CompletableFuture<Integer> replicas =
                Replication.firstReplicas(empty, empty.network(null), guessed, Cluster.DATA);
        five.world.runFor(Duration.ofSeconds(5));
        assertThat(replicas).isNotDone();
        five.start(4);
        five.await(replicas::isDone);

        assertThat(replicas).isCompletedWithValue(3);
        assertThat(five.machine(0).disk().files()).isEmpty();
    }

    @Test
    void aDeadMachineIsReplacedAtANewAddressWithNoElection() {
        int dead = cluster.follower(1);
        int other = cluster.follower(2);
        cluster.machine(dead).powerOff();
        cluster.commit(500).replaceMachine(dead);

        cluster.start(dead);
        cluster.commit(500).awaitReady().host(other).kill();

        assertThat(cluster.commitsAnything()).isTrue();
        assertThat(cluster.referees.get(0).terms).hasSize(1);
    }

    @Test
    void theOldMachineIsTurnedAwayEvenAfterEveryoneHasRestarted() {
        Machine old = cluster.machine(0);
        cluster.host(0).kill();
        cluster.replaceMachine(0);
        cluster.start(0);
        cluster.awaitReady().commit(20);
        IntStream.range(0, 3).forEach(router -> cluster.host(router).kill());

        cluster.start(1);
        Cluster.Run returned = cluster.startOn(0, old);

        assertThat(cluster.commitsAnything()).isFalse();
        assertThat(returned.ledgers.get(0).replica.status().waitingFor()).contains("router 0 has been replaced");
    }

    /** Its address, seat and witness all look right, so only the generation can tell. */
    @Test
    void aMachineRevivedWithItsMemoryRecoversInsteadOfVoting() {
        Machine machine = cluster.machine(0);
        cluster.host(0).kill();
        var disk = machine.disk().copy();
        var memory = machine.memory().copy();
        machine.powerOff();
        machine.disk().erase();
        cluster.start(0);
        cluster.awaitReady().host(1).kill();
        cluster.commit(20);
        List.of(0, 2).forEach(router -> cluster.host(router).kill());

        machine.disk().restore(disk);
        machine.memory().restore(memory);
        List.of(0, 1).forEach(cluster::start);

        assertThat(cluster.commitsAnything()).isFalse();
        assertThat(cluster.count(ReplicationEvent.SUPERSEDED)).isOne();
        assertThat(cluster.status(0).role()).isEqualTo("recovering");
        assertThat(cluster.count(ReplicationEvent.OLD_GENERATION_REFUSED)).isPositive();
        cluster.host(0).kill();
        cluster.start(0);
        assertThat(cluster.commitsAnything())
                .as("its witness no longer vouches for it")
                .isFalse();
        assertThat(cluster.count(ReplicationEvent.SUPERSEDED)).isOne();
        cluster.start(2);
        cluster.commit(10).awaitReady();
    }

    /** Only its own configuration has the new address, and its peers have higher and lower numbers. */
    @Test
    void aFolderThatIsRestoredOnAnotherMachineTakesTheNumberThere() {
        Machine old = cluster.machine(1);
        Storage.Image backup = old.disk().copy();
        cluster.commit(20).host(1).kill();
        cluster.replaceMachine(1);
        cluster.machine(1).disk().restore(backup);
        cluster.start(1);
        cluster.commit(20).awaitReady();

        old.powerOff();
        Cluster.Run returned = cluster.startOn(1, old);

        cluster.warm().warm().commit(20).awaitReady();
        assertThat(returned.ledgers.get(0).replica.status().waitingFor())
                .contains("router 1 has been replaced", "Next: stop whichever");
        assertThat(cluster.count(ReplicationEvent.SUPERSEDED)).isZero();
    }

    @Test
    void anEmptyMachineDoesNotPutOutARouterThatIsRunning() {
        Machine working = cluster.machine(1);
        cluster.replaceMachine(1);
        Cluster.Run mistake = cluster.startOn(1, cluster.machine(1));

        cluster.warm().commit(20).awaitReady();

        assertThat(mistake.replication.unidentifiedStatus().waitingFor())
                .contains("router 1 is already running at " + working.name(), "Next: stop whichever");
        assertThat(cluster.count(ReplicationEvent.PEER_MOVED)).isZero();
    }

    /** The holder is paused, so that the empty machine is the first to dial the new process. */
    @Test
    void aPeerThatHasJustRestartedDoesNotTakeTheHolderForGone() {
        var holder = cluster.warm().host(1);
        Machine working = cluster.machine(1);
        cluster.host(2).kill();
        cluster.replaceMachine(1);
        Cluster.Run mistake = cluster.startOn(1, cluster.machine(1));

        holder.pause();
        cluster.start(2);
        cluster.world.runFor(Duration.ofMillis(200));
        holder.resume();

        assertThat(cluster.warm().count(ReplicationEvent.PEER_MOVED)).isZero();
        assertThat(mistake.replication.unidentifiedStatus().waitingFor())
                .contains("router 1 is already running at " + working.name());
        cluster.commit(20).awaitReady();
    }

    @Test
    void peersThatStillHearTheOldMachineFollowThoseThatAdmittedTheNew() {
        cluster.warm().world.partition(cluster.machine(1), cluster.machine(2));
        cluster.replaceMachine(1);
        cluster.start(1);

        cluster.warm().commit(20).awaitReady().host(2).kill();

        assertThat(cluster.commitsAnything()).isTrue();
    }

    /** The mistake gets as far as a seat, or a whole recovery, while the real router is cut off. */
    @ParameterizedTest
    @ValueSource(ints = {0, 4_000})
    void aRouterTakesItsNumberBackFromAnEmptyMachineThatRanByMistake(int forMillis) {
        Machine old = cluster.machine(1);
        old.powerOff();
        old.disk().erase();
        cluster.replaceMachine(1);
        cluster.start(1);
        cluster.commit(20).awaitReady();
        List.of(0, 2).forEach(peer -> cluster.world.partition(cluster.machine(1), cluster.machine(peer)));

        Cluster.Run mistake = cluster.startOn(1, old);
        cluster.await(() -> cluster.count(ReplicationEvent.PEER_MOVED) > 2);
        cluster.world.runFor(Duration.ofMillis(forMillis));
        mistake.host.kill();
        cluster.world.healAll();

        cluster.warm().commit(20).awaitReady().host(0).kill();
        assertThat(cluster.commitsAnything()).isTrue();
        assertThat(cluster.count(ReplicationEvent.SEAT_TAKEN_BACK)).isOne();
    }

    /** The last entries are only on the replacement, which is down, and were on the disk that is now empty. */
    @Test
    void anOldMachineThatTakesItsNumberBackDoesNotPassForAnIntactDisk() {
        Machine old = cluster.machine(1);
        cluster.host(1).kill();
        cluster.replaceMachine(1);
        cluster.start(1);
        cluster.awaitReady().host(2).kill();
        cluster.commit(20).host(1).kill();
        cluster.machine(0).powerOff();
        cluster.machine(0).disk().erase();

        List.of(0, 2).forEach(cluster::start);
        cluster.startOn(1, old);

        assertThat(cluster.warm().warm().commitsAnything()).isFalse();
        assertThat(cluster.status(0).waitingFor()).contains("the disks of routers [0, 1]");
    }

    @Test
    void twoNewMachinesFindEachOther() {
        Cluster five = Cluster.running(5);
        for (int router : List.of(3, 4)) {
            five.machine(router).powerOff();
            five.replaceMachine(router);
            five.membership(router, five.machine(router)); // Configured before the next one exists.
        }

        List.of(3, 4).forEach(five::start);

        five.awaitReady();
        List.of(0, 1).forEach(router -> five.host(router).kill());
        assertThat(five.commitsAnything()).isTrue();
    }
}
