package io.crossvenue.lab.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.money.Sizes;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Raft does not see the thread that has a leader's sockets. */
class StalledWireTest {
    private final Routers routers = Routers.trading(1);

    @Test
    void aLeaderWhoseWireThreadHasStalledHandsOver() {
        Routers.Node stalled = routers.leader();
        Routers.Node other = routers.follower();

        stalled.host.stall("wire-0", Duration.ofMinutes(5));
        routers.runFor(3_000);

        assertThat(routers.leader()).isNotSameAs(stalled);
        routers.result(other.send(front -> front.submit(Routers.key("a"), Routers.buy(10))));
        routers.await(() -> routers.childrenAtVenue() == 1);
    }

    @Test
    void aFollowerWhoseWireThreadStalledServesAgain() {
        Routers.Node stalled = routers.follower();

        stalled.host.stall("wire-0", Duration.ofSeconds(4));
        routers.runFor(5_000);

        assertThat(routers.trade("a", 10).filled()).isEqualTo(Sizes.of(10));
    }
}
