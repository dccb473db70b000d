package io.crossvenue.lab.history;

import static io.crossvenue.lab.history.Routers.key;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.venue.config.OtherOrders;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The limit on distance is 0.05, and the desk has bought at 0.50 in a market that has since emptied. */
class EmptiedMarketTest {
    private final Routers routers = Routers.trading(1);

    @Test
    void theLimitOnDistanceOutlastsARestart() {
        routers.ask(front -> front.change("ops", new DeskChange.SetLimits("", new Limits(0, 0, 500, 0, 0, 0))));
        Terms near = new Terms(Side.BUY, Outcome.YES, 10_00, 5_000, TimeInForce.IOC, 0);
        routers.ask(front -> front.submit(key("near"), near));
        routers.await(() -> routers.order("near").filled() == 10_00);
        routers.venue.loop().execute(() -> routers.venue.setBook("C0", new OtherOrders(List.of(), List.of())));
        routers.runFor(1_000);
        assertThat(routers.refusal(bidFar("before"))).isEqualTo(Refusal.Kind.NOT_ALLOWED);

        routers.nodes.forEach(node -> node.host.kill());
        routers.nodes.forEach(Routers.Node::start);
        routers.awaitReady();
        assertThat(routers.refusal(bidFar("at once"))).isIn(Refusal.Kind.NOT_ALLOWED, Refusal.Kind.UNAVAILABLE);
        routers.runFor(1_000);
        assertThat(routers.refusal(bidFar("after"))).isEqualTo(Refusal.Kind.NOT_ALLOWED);
        routers.ask(front -> front.submit(key("near again"), near));
    }

    private CompletableFuture<?> bidFar(String id) {
        Terms far = new Terms(Side.BUY, Outcome.YES, 10_00, 9_800, TimeInForce.GTC, 0);
        return routers.leader().send(front -> front.submit(key(id), far));
    }
}
