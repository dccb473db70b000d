package io.crossvenue.lab.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.money.Sizes;
import io.crossvenue.lab.policy.ForwardingAdapter;
import io.crossvenue.venuefix.FixAdapter;
import java.time.Duration;
import java.util.Map;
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
    void aLeaderWhoseShardThreadHasStalledLeavesTheVenueToItsSuccessor() {
        routers.restartVenueWith(Map.of("secondLogon", "refused"));
        routers.offerAt("0.50");
        routers.runFor(3_000);
        Routers.Node other = routers.follower();

        routers.leader().host.stall("shard-0", Duration.ofMinutes(5));
        routers.runFor(4_000);

        routers.result(other.send(front -> front.submit(Routers.key("a"), Routers.RESTING)));
        routers.await(() -> routers.childrenAtVenue() == 1);
    }

    @Test
    void aLeaderWithNoSessionOnItsStalledWireThreadHandsOverToo() {
        Routers sharded = Routers.withBirch(1, 2, router -> new ForwardingAdapter(new FixAdapter()) {
            @Override
            public boolean ordersRunApart() {
                return false;
            }
        });
        Routers.Node stalled = sharded.leader();

        stalled.host.stall("wire-0", Duration.ofMinutes(5));
        sharded.runFor(3_000);

        assertThat(sharded.leader()).isNotSameAs(stalled);
    }

    @Test
    void aFollowerWhoseWireThreadStalledServesAgain() {
        Routers.Node stalled = routers.follower();

        stalled.host.stall("wire-0", Duration.ofSeconds(4));
        routers.runFor(5_000);

        assertThat(routers.trade("a", 10).filled()).isEqualTo(Sizes.of(10));
    }
}
