package io.crossvenue.core.lead;

import static io.crossvenue.core.lead.TestOrders.on;
import static io.crossvenue.core.lead.TestOrders.terms;
import static io.crossvenue.core.order.ChildState.CANCELLED;
import static io.crossvenue.core.order.ChildState.REJECTED;
import static io.crossvenue.core.order.ChildState.WORKING;
import static io.crossvenue.core.order.Side.BUY;
import static io.crossvenue.core.order.Side.SELL;
import static io.crossvenue.core.order.TimeInForce.GTC;
import static io.crossvenue.core.order.TimeInForce.IOC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.plan.Quote;
import io.crossvenue.core.venue.VenueOrder;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No order pays for speed, even while children keep finding less than the books show. */
class PriceFirstTest {
    private final TestShard shard = new TestShard(Finality.ORDERED);

    /** A answers in 30 ms and B in 1 ms. */
    @BeforeEach
    void missOften() {
        for (ScriptedVenue venue : List.of(shard.a, shard.b)) {
            venue.asks(5_000, 100);
            for (int i = 0; i < 10; i++) {
                shard.buy(IOC);
                shard.waitMillis(venue == shard.a ? 30 : 1);
                venue.reports(CANCELLED, 0);
                shard.waitMillis(5); // The order gives up.
                venue.feedCatchesUp();
            }
            venue.asks(5_000, 0);
            venue.orders.clear();
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {100, 10_000})
    void everyRoundGoesToTheBestPriceAndReachesNoFurther(long size) {
        shard.a.asks(5_000, 100_000);
        shard.b.asks(5_100, 100_000);

        shard.submit(terms(BUY, size, 6_000, IOC));
        shard.waitMillis(30);
        shard.a.reports(REJECTED, 0);

        assertThat(shard.a.orders)
                .extracting(VenueOrder::price, VenueOrder::sizeHundredths)
                .containsExactly(tuple(5_000, Sizes.of(size)), tuple(5_000, Sizes.of(size)));
        assertThat(shard.b.orders).isEmpty();
    }

    @Test
    void aColleagueStepsAsideOnASlowVenueForTheQuoteAndForTheOrder() {
        shard.submit(on("A", terms(SELL, 1, 4_900, GTC)));
        shard.a.reports(WORKING, 0);
        shard.a.asks(5_000, 100);
        shard.b.asks(5_100, 100);

        Quote quote = shard.leader.quote("T", "C", terms(BUY, 100, 6_000, IOC));
        shard.submit(terms(BUY, 100, 6_000, IOC));

        assertThat(quote.legs()).extracting(Quote.Leg::venue).containsExactly("A");
        assertThat(shard.a.cancels).hasSize(1);
        assertThat(shard.b.orders).isEmpty();
    }
}
