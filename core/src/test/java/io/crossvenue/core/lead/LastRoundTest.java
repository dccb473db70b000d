package io.crossvenue.core.lead;

import static io.crossvenue.core.lead.TestOrders.terms;
import static io.crossvenue.core.order.ChildState.CANCELLED;
import static io.crossvenue.core.order.ChildState.FILLED;
import static io.crossvenue.core.order.Side.BUY;
import static io.crossvenue.core.order.TimeInForce.IOC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.Terms;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A's round trip is 150 ms and B's is 2 ms. Each order buys 100 at up to 0.55. */
class LastRoundTest {
    private final TestShard shard = new TestShard(Finality.DEADLINE);

    @BeforeEach
    void learnTheTrips() {
        for (ScriptedVenue venue : List.of(shard.b, shard.a)) {
            venue.asks(5_000, 1_000_000);
            for (int i = 0; i < 16; i++) {
                shard.buy(IOC);
                shard.waitMillis(venue == shard.a ? 150 : 2);
                venue.reports(FILLED, 100, ScriptedVenue.fill("x" + i, 100));
            }
            venue.asks(5_000, 0);
            venue.feedCatchesUp();
        }
    }

    @ParameterizedTest
    @CsvSource({"340, B", "400, A"})
    void anOrderChasesAFarPriceOnlyWhileItHasTimeLeftForANearOne(int workForMillis, String second) {
        shard.a.asks(5_000, 100);
        shard.b.asks(5_200, 100);
        long order = buy(workForMillis);

        shard.waitMillis(150);
        shard.a.asks(5_000, 0);
        shard.a.asks(5_100, 100);
        shard.a.reports(CANCELLED, 0);

        assertThat(venuesOf(order)).containsExactly("A", second);
    }

    @Test
    void whatTheNearVenueCannotFillStillGoesToTheFarOne() {
        shard.a.asks(5_000, 100);
        shard.b.asks(5_200, 30);
        long order = buy(340);

        shard.waitMillis(150);
        shard.a.asks(5_100, 100);
        shard.a.reports(CANCELLED, 0);

        assertThat(shard.order(order).children())
                .extracting(Child::venue, child -> child.intent().size())
                .containsExactly(tuple("A", 100_00L), tuple("B", 30_00L), tuple("A", 70_00L));
    }

    @ParameterizedTest
    @CsvSource({"5100, A", "5000, B"})
    void aFarPriceThatHasStoodIsTakenEvenInTheLastRound(int priceAtArrival, String second) {
        shard.b.asks(4_900, 100);
        shard.b.asks(5_200, 100);
        shard.a.asks(priceAtArrival, 100);
        long order = buy(200);

        shard.waitMillis(2);
        shard.a.asks(priceAtArrival, 0);
        shard.a.asks(5_100, 100);
        shard.b.reports(CANCELLED, 0);

        assertThat(venuesOf(order)).containsExactly("B", second);
    }

    @Test
    void aWaitForADoubtEndsInTimeToReachTheFarVenue() {
        shard.b.asks(4_900, 100);
        shard.a.asks(5_000, 100);
        shard.buy(IOC);

        long order = buy(280);
        shard.waitMillis(280);

        assertThat(venuesOf(order)).containsExactly("A");
    }

    private long buy(int workForMillis) {
        Terms terms = terms(BUY, 100, 5_500, IOC);
        return shard.submit(terms.with(terms.options().withWorkForMillis(workForMillis)));
    }

    private List<String> venuesOf(long order) {
        return shard.order(order).children().stream().map(Child::venue).toList();
    }
}
