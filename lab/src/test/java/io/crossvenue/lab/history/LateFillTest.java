package io.crossvenue.lab.history;

import static io.crossvenue.lab.history.Routers.ANN;
import static io.crossvenue.lab.history.Routers.key;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.lead.ShardHealth;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.router.front.Front;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** An operator settles a child by mistake, and it fills long after its order has left memory. */
class LateFillTest {
    private static final Kill ALDER = new Kill(Kill.Scope.VENUE, "alder");

    private final Routers routers = Routers.trading(1);

    @Test
    void aFillOfAnArchivedOrderAlertsAndSwitchesItsVenueOffForEveryShardUntilAnOperatorSaysOtherwise() {
        Terms resting = new Terms(Side.BUY, Outcome.YES, 100, 4_000, TimeInForce.GTC, 0);
        Order order = routers.ask(front -> front.submit(key("o"), resting)).order();
        String child = order.children().get(0).id();
        routers.runFor(100);
        routers.ask(front -> front.settleChild("ops", child, List.of(), "not on their screen"));
        routers.ask(front -> front.cancel(ANN, new OrderRef.ById(order.id())));
        routers.runFor(3_000);
        Order ended = routers.order("o");

        routers.offerAt("0.40");
        routers.runFor(1_000);

        ShardHealth health = routers.ask(front -> front.health(0));
        assertThat(health.alerts().get(0).text()).contains(child, "100 filled");
        assertThat(health.venues().get(0).halt()).contains(child);
        assertThat(routers.ask(LateFillTest::kills)).containsExactly(ALDER);
        assertThat(routers.order("o")).isEqualTo(ended);

        routers.ask(front -> front.change("ops", new DeskChange.SetKill(ALDER, false)));
        routers.runFor(1_000);
        assertThat(routers.ask(LateFillTest::kills)).isEmpty();
        assertThat(routers.trade("next", 5).filled()).isEqualTo(5);
    }

    private static CompletableFuture<List<Kill>> kills(Front front) {
        return CompletableFuture.completedFuture(front.desk().kills());
    }
}
