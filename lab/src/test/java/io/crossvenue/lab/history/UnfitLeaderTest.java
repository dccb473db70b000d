package io.crossvenue.lab.history;

import static io.crossvenue.lab.history.Routers.key;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A router wins an election, and cannot begin its term. */
class UnfitLeaderTest {
    private final Routers routers = Routers.trading(1);

    @Test
    void aRouterThatCannotDialIsNotReadyAndPassesTheLeadOn() {
        Routers.Node mute = routers.nodes.get(2);
        mute.host.kill();
        mute.file.cannotDial = true;
        mute.start();
        routers.runFor(5_000);
        assertThat(mute.status().waitingFor()).contains("clocks");
        Routers.Node leader = routers.leader();
        Routers.Node other = routers.nodes.get(1 - leader.id);
        other.host.kill();
        routers.runFor(50); // Or the leader may hand over to the dead router, and leave the rest to an election.
        leader.router.handOver();
        routers.await(mute::leads);

        other.start();
        routers.runFor(3_000);

        assertThat(routers.result(leader.send(front -> front.submit(key("a"), Routers.buy(1))))
                        .changed())
                .isTrue();
    }

    @Test
    void aLeaderThatCanNoLongerDialPassesTheLeadOn() {
        Routers.Node last = routers.nodes.get(2); // Raft's links are dialled by the lower number.
        Routers.Node leader = routers.leader();
        Routers.Node other = routers.nodes.get(1 - leader.id);
        other.host.kill();
        routers.runFor(1_000);
        leader.router.handOver();
        routers.await(last::leads);
        other.start();
        routers.awaitReady();

        last.faults.dialsCut = true;
        routers.runFor(10_000);

        assertThat(routers.leader()).isNotEqualTo(last);
        assertThat(routers.result(routers.leader().send(front -> front.submit(key("a"), Routers.buy(1))))
                        .changed())
                .isTrue();
    }

    @Test
    void aRouterThatLacksTheFirstDeskLeavesTheFirstTermToAnother() {
        routers.nodes.forEach(node -> node.machine.powerOff());
        routers.nodes.subList(0, 2).forEach(node -> node.file.lacksFirstDesk = true);

        routers.nodes.forEach(Routers.Node::startAsCreated);

        routers.awaitReady();
        assertThat(routers.trade("a", 1).filled()).isEqualTo(1_00);
    }
}
