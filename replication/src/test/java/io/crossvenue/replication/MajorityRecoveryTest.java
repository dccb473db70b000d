package io.crossvenue.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.virtual.Delay;
import io.crossvenue.virtual.Machine;
import io.crossvenue.virtual.Storage;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Of five replicas, one that reboots needs only three others that work. */
class MajorityRecoveryTest {
    private final Cluster cluster = Cluster.running(5).awaitReady();

    enum Disk {
        KEPT,
        OLD,
        EMPTY
    }

    @ParameterizedTest
    @EnumSource
    void withOneGoneForGoodEachOtherRebootsInTurnAndNoOneIsWarned(Disk disk) {
        List<LossWarning> before = cluster.warm().ledger(0).replica.lossWarnings();
        cluster.machine(4).powerOff();

        for (int router = 0; router < 4; router++) {
            Storage storage = cluster.machine(router).disk();
            Storage.Image backup = storage.copy();
            cluster.commit(300).machine(router).powerOff();
            switch (disk) {
                case KEPT -> {}
                case OLD -> storage.restore(backup);
                case EMPTY -> storage.erase();
            }
            cluster.start(router);
            cluster.commit(10).awaitReady();
        }

        assertThat(cluster.ledger(cluster.leader()).replica.lossWarnings()).isEqualTo(before);
    }

    /** Only router 4 has the last entries, and only router 3 reaches it. That one needs no vouch, and is slow to write them. */
    @Test
    void aVouchWaitsForAPeerThatIsTakingTheLogOfTheRouterItNames() {
        List.of(0, 1).forEach(router -> cluster.warm().host(router).kill());
        cluster.commit(20).warm();
        List.of(0, 1, 2, 3, 4).forEach(router -> cluster.machine(router).powerOff());
        List.of(2, 3).forEach(router -> cluster.machine(router).disk().erase());
        for (int router : List.of(0, 1, 2)) {
            cluster.world.cut(cluster.machine(4), cluster.machine(router));
            cluster.world.cut(cluster.machine(router), cluster.machine(4));
        }
        List.of(0, 1, 2, 3).forEach(cluster::start);
        cluster.warm().machine(3).disk().setSyncDelay(Delay.micros(2_000_000, 2_000_000));
        cluster.start(4);
        cluster.await(() -> cluster.status(3).waitingFor().equals("its log to be written"));

        List.of(0, 1, 2).forEach(router -> cluster.vouch(router, 4));

        cluster.await(() -> List.of(0, 1, 2, 3).stream()
                .allMatch(router -> cluster.status(router).ready()));
        assertThat(cluster.ledger(cluster.leader()).count).isEqualTo(70);
        cluster.commit(10);
    }

    /** The last entries are on the two that are down, and were on the disk that is now empty. */
    @Test
    void replicasThatAreRecoveringThemselvesAreNoPartOfAWorkingMajority() {
        List.of(3, 4).forEach(router -> cluster.host(router).kill());
        cluster.commit(30);
        List.of(0, 1, 2).forEach(router -> cluster.machine(router).powerOff());
        cluster.machine(0).disk().erase();
        cluster.machine(1).disk().erase();

        List.of(0, 1, 3, 4).forEach(cluster::start);

        assertThat(cluster.commitsAnything()).isFalse();
        assertThat(cluster.status(0).waitingFor())
                .startsWith("an answer from router 2")
                .contains("Next: start router 2");
        cluster.start(2);
        cluster.commit(10).awaitReady();
    }

    /** The leader never hears from the new life. Only what another follower tells it can stop it counting the old. */
    @Test
    void anAcknowledgementFromAnEarlierLifeMakesNoMajority() {
        Machine leader = cluster.machine(cluster.leader());
        HashChain leading = cluster.ledger(cluster.leader());
        int rebooted = cluster.follower(1);
        Machine late = cluster.machine(cluster.follower(2));
        List.of(2, 3, 4).forEach(places -> cluster.world.partition(leader, cluster.machine(cluster.follower(places))));
        leading.propose(10);
        cluster.world.runFor(Duration.ofMillis(10));
        cluster.world.partition(leader, cluster.machine(rebooted));
        cluster.machine(rebooted).powerOff();
        cluster.machine(rebooted).disk().erase();
        cluster.start(rebooted);
        cluster.await(() -> !cluster.status(rebooted).role().equals("recovering"));
        assertThat(leading.leads()).isTrue();

        cluster.world.heal(leader, late);
        cluster.world.heal(late, leader);
        cluster.world.runFor(Duration.ofMillis(100));

        assertThat(cluster.referees.get(0).count()).isEqualTo(50);
        cluster.world.healAll();
        cluster.commit(10).awaitReady();
    }

    @Test
    void aPeerWhoseDiskIsFullHoldsUpNoRecovery() {
        cluster.machine(cluster.follower(1)).disk().setFull(true);
        int rebooted = cluster.follower(2);
        cluster.commit(500).machine(rebooted).powerOff();

        cluster.start(rebooted);

        cluster.await(() -> cluster.hasRecovered(rebooted));
        assertThat(cluster.count(ReplicationEvent.RECOVERED_FROM_A_MAJORITY)).isPositive();
    }
}
