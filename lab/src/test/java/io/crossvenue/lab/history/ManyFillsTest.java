package io.crossvenue.lab.history;

import static io.crossvenue.lab.history.Routers.key;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.order.Fill;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Stop;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.venue.config.OtherOrders;
import io.crossvenue.venue.config.VenueEvent;
import java.math.BigDecimal;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A child gets more fills, unheard, than its venue's connection could carry in one answer. */
class ManyFillsTest {
    private static final int FILLS = 45_000;

    private final Routers routers = Routers.trading(1);

    @Test
    void everyFillIsFetchedAndTheOrderStops() {
        Terms resting = new Terms(Side.BUY, Outcome.YES, 50_000, 4_000, TimeInForce.GTC, 0);
        routers.ask(front -> front.submit(key("o"), resting));
        routers.runFor(100);
        routers.play(new VenueEvent.Cut(0.5));
        List<OtherOrders.Order> ones = Collections.nCopies(FILLS, new OtherOrders.Order(new BigDecimal("0.40"), 1));
        routers.venue.loop().execute(() -> routers.venue.setBook("C0", new OtherOrders(List.of(), ones)));

        routers.runFor(10_000);

        Order order = routers.order("o");
        assertThat(order.isFinal()).isTrue();
        assertThat(order.stop()).isEqualTo(Stop.FILL_CAP);
        assertThat(order.filled()).isEqualTo(FILLS);
        assertThat(order.fills().stream().map(Fill::execId).distinct().count()).isEqualTo(FILLS);
        assertThat(routers.venue.stats().queries()).isBetween(FILLS / 1_024L, 150L);
    }
}
