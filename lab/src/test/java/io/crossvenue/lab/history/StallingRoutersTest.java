package io.crossvenue.lab.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.crossvenue.core.cancel.Lease;
import io.crossvenue.core.order.OrderOptions;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The venue keeps no expiries, so only a router's cancel ends a child. */
class StallingRoutersTest {
    private static final int RUN_MILLIS = 400;
    private static final int STALL_MILLIS = 300;
    private static final int TURNS = 30;

    private final Routers routers = Routers.trading(1);

    @Test
    void aDeadBotsOrderGoesWithinASecondAndOneStallOfItsLapse() {
        Lease lease = new Lease(new Lease.Id("ann", "bot"), 2_000);
        int stallMillis = 900;
        routers.ask(front -> front.renewLease(lease, front.now()));
        long dueNs = routers.world.nowNs()
                + Duration.ofMillis(lease.ttlMillis() + 1_000L + stallMillis).toNanos();
        routers.ask(
                front -> front.submit(Routers.key("quote"), Routers.RESTING.with(OrderOptions.NONE.withLease("bot"))));
        routers.await(() -> routers.liveAtVenue() == 1);

        while (routers.world.nowNs() < dueNs) {
            routers.stallAll(stallMillis);
            routers.runFor(100);
        }

        assertSoftly(promise -> promise.assertThat(routers.liveAtVenue()).isZero());
    }

    /** The order expires as the last stall ends. */
    @Test
    void routersThatKeepStallingWithdrawAChildByItsExpiry() {
        long expiry = routers.world.wallMicros() + 1_000L * TURNS * (RUN_MILLIS + STALL_MILLIS);
        Terms terms = new Terms(Side.BUY, Outcome.YES, 100_00, 4_000, TimeInForce.GTD, expiry);
        CompletableFuture<?> unused = routers.send(front -> front.submit(Routers.key("bid"), terms));

        for (int turn = 0; turn < TURNS; turn++) {
            routers.runFor(RUN_MILLIS);
            routers.stallAll(STALL_MILLIS);
        }

        assertThat(routers.childrenAtVenue()).isOne();
        assertSoftly(promise -> promise.assertThat(routers.liveAtVenue()).isZero());
    }

    @Test
    void aShortOrderRestsAgainSoonAfterAStallOverManyExpiries() {
        long expiry = routers.world.wallMicros() + 5_000_000;
        for (int bid = 0; bid < 300; bid++) {
            bidUntil("bid " + bid, expiry);
        }
        routers.runFor((expiry - routers.world.wallMicros()) / 1_000 - 500);
        routers.stallAll(1_100);
        routers.runFor(14_000);
        assertThat(routers.liveAtVenue()).isZero();

        bidUntil("short", routers.world.wallMicros() + 2_000_000);
        routers.runFor(1_000);

        assertThat(routers.liveAtVenue()).isOne();
    }

    private void bidUntil(String id, long expireAtMicros) {
        Terms terms = new Terms(Side.BUY, Outcome.YES, 100_00, 4_000, TimeInForce.GTD, expireAtMicros);
        routers.ask(front -> front.submit(Routers.key(id), terms));
    }
}
