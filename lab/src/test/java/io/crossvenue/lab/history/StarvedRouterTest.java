package io.crossvenue.lab.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.replication.ReplicationEvent;
import io.crossvenue.virtual.Delay;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A router whose threads get a turn only now and then. All times here are the simulator's. */
@Tag("slow")
class StarvedRouterTest {
    private final Routers routers = Routers.trading(1);

    @ParameterizedTest
    @CsvSource({"true, 300", "true, 900", "false, 300", "false, 900"})
    void threeSecondsAfterItsMajorityWentSilentItIsNotReady(boolean leads, int turnMillis) {
        Routers.Node starved = leads ? routers.leader() : routers.follower();
        starved.host.starve(Routers.exactly(turnMillis));
        routers.others(starved).forEach(other -> other.host.pause());
        routers.runFor(3_000 - turnMillis);

        var serving = starved.send(front -> CompletableFuture.completedFuture(front.ready()));
        assertThat(starved.status().ready()).as("its replica").isFalse();
        assertThat(routers.result(serving)).as("its front").isFalse();
    }

    @Test
    void aFrontDoesNotVouchForItsOwnLeaderWhoseThreadIsStuck() {
        Routers.Node leader = routers.leader();
        // This runs on the shard's thread, which completes the future.
        routers.result(leader.router.localReplicas().thenRun(() -> routers.world.block(Duration.ofSeconds(10))));
        routers.others(leader).forEach(other -> other.host.kill());
        routers.runFor(3_000);

        assertThat(serves(leader)).isFalse();
    }

    @Test
    void slowRoutersThatHearEachOtherStayReady() {
        routers.nodes.forEach(node -> node.host.starve(Delay.micros(20_000, 120_000)));
        for (int look = 0; look < 50; look++) {
            assertThat(routers.nodes).allMatch(node -> node.status().ready() && serves(node));
        }
    }

    @Test
    void anOverloadedLeaderKeepsTheLeadSinceItsLoadWouldMoveWithIt() {
        routers.leader().host.starve(Delay.micros(20_000, 80_000));
        routers.runFor(30_000);

        assertThat(routers.count(ReplicationEvent.ELECTED)).isEqualTo(1);
    }

    private boolean serves(Routers.Node node) {
        return routers.result(node.send(front -> CompletableFuture.completedFuture(front.ready())));
    }
}
