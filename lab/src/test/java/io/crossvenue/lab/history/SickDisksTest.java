package io.crossvenue.lab.history;

import static io.crossvenue.lab.history.Routers.ANN;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.replication.ReplicaStatus;
import io.crossvenue.router.ArchiveOptions;
import io.crossvenue.router.archive.OrderStore;
import io.crossvenue.venuefix.FixAdapter;
import io.crossvenue.virtual.DiskTables;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.junitpioneer.jupiter.cartesian.CartesianTest.Values;

/** The archives are on sound volumes, since one that cannot be written ends its process, which is then only a crash. */
@Tag("slow")
class SickDisksTest {
    private final Routers routers = new Routers(
            1,
            id -> RouterFile.forgetful(id, Finality.ORDERED, ArchiveOptions.DEFAULT, 1, 3, new FixAdapter(), "alder"),
            host -> folder -> new OrderStore(new DiskTables(host.memory(), folder)));

    enum Fault {
        FULL,
        FAILING,
        HUNG
    }

    @BeforeEach
    void start() {
        routers.startVenue();
        routers.nodes.forEach(Routers.Node::startAsCreated);
        routers.awaitReady();
    }

    @CartesianTest
    void aCancelCommitsOrElseTheStatusNamesTheDiskAndAPullWorks(
            @CartesianTest.Enum Fault fault,
            @Values(booleans = {false, true}) boolean leads,
            @Values(booleans = {false, true}) boolean thirdIsDown,
            @Values(booleans = {false, true}) boolean asksTheSickOne) {
        routers.rest("o");
        Routers.Node sick = leads ? routers.leader() : routers.follower();
        Routers.Node sound = leads ? routers.follower() : routers.leader();
        Routers.Node asked = asksTheSickOne ? sick : sound;
        if (thirdIsDown) {
            routers.nodes.get(3 - sick.id - sound.id).host.kill();
        }
        switch (fault) {
            case FULL -> sick.machine.disk().setFull(true);
            case FAILING -> sick.machine.disk().setFailing(true);
            case HUNG -> sick.machine.disk().setSyncDelay(Routers.exactly(600_000));
        }

        for (int tries = 0; tries < 2; tries++) {
            routers.await(asked.send(front -> front.cancel(ANN, new OrderRef.ByKey(Routers.key("o"))))::isDone);
            routers.runFor(5_000);
        }

        if (thirdIsDown && routers.liveAtVenue() > 0) {
            assertThat(sick.status().waitingFor()).contains("the disk");
            assertThat(routers.<Boolean>result(asked.send(front -> CompletableFuture.completedFuture(front.ready()))))
                    .as("a pull is refused")
                    .isFalse();
            routers.result(asked.router.pull("ops"));
            routers.await(() -> routers.result(asked.router.pullReport()).done());
            assertThat(routers.result(asked.router.pullReport()).sessions())
                    .allMatch(session -> session.failure().isEmpty());
        }
        assertThat(routers.liveAtVenue()).isZero();
    }

    @Test
    void aLeaderWhoseDiskIsFullKeepsNoReturningFollowerOut() {
        Routers.Node full = routers.leader();
        Routers.Node behind = routers.follower();
        behind.host.kill();
        full.machine.disk().setFull(true);
        passASnapshot();

        behind.start();

        routers.await(() -> behind.status().ready());
        assertThat(full.status().waitingFor()).startsWith("the disk");
    }

    @Test
    void ifEveryDiskIsFullTheLeadComesToRest() {
        routers.nodes.forEach(node -> node.machine.disk().setFull(true));
        passASnapshot();
        routers.runFor(5_000);
        ReplicaStatus before = routers.leader().status();

        routers.runFor(10_000);

        assertThat(before.waitingFor()).startsWith("the disk");
        assertThat(routers.leader().status().term()).isEqualTo(before.term());
    }

    private void passASnapshot() {
        IntStream.range(0, 25).forEach(n -> routers.rest("o" + n));
    }
}
