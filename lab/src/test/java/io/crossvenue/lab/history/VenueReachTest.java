package io.crossvenue.lab.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.virtual.Machine;
import org.junit.jupiter.api.Test;

class VenueReachTest {
    private final Routers routers = Routers.trading(1);
    private final Machine venue = routers.world.machine("alder");

    @Test
    void aLeaderCutOffFromTheVenuesHandsOverAndTradingGoesOn() {
        cutOff(routers.leader());
        routers.runFor(4_000);

        assertThat(routers.trade("after the cut", 100).filled()).isEqualTo(100);
    }

    @Test
    void whenNoRouterReachesTheVenuesTheLeadDoesNotSpin() {
        long term = routers.leader().status().term();
        routers.nodes.forEach(this::cutOff);
        routers.runFor(25_000);

        assertThat(routers.leader().status().term()).isEqualTo(term + 1);
    }

    private void cutOff(Routers.Node node) {
        routers.world.cut(node.machine, venue);
        routers.world.cut(venue, node.machine);
    }
}
