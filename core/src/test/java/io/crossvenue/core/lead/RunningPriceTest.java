package io.crossvenue.core.lead;

import static io.crossvenue.core.lead.TestOrders.on;
import static io.crossvenue.core.lead.TestOrders.terms;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.TimeInForce;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A is 150 ms away and offers at 0.50. B is near, and quotes 0.49 to 0.52. The order buys at up to 0.56. */
class RunningPriceTest {
    private final TestShard shard = new TestShard(Finality.ORDERED);

    @BeforeEach
    void learnTheTrips() {
        shard.a.asks(5_000, 100);
        shard.b.asks(5_200, 100);
        shard.b.shows(true, 4_900, 100);
        for (ScriptedVenue venue : List.of(shard.a, shard.b)) {
            for (int i = 0; i < 5; i++) {
                shard.submit(on(venue.name, terms(Side.BUY, 1, 5_600, TimeInForce.IOC)));
                shard.waitMillis(venue == shard.a ? 150 : 1);
                venue.reports(ChildState.FILLED, 1, ScriptedVenue.fill("x" + i, 1));
                venue.feedCatchesUp();
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"100, B", "0, A"})
    void anOrderThatMissedAFarVenueGoesBackOnlyIfTheMarketStandsStill(int bidMove, String venue) {
        long order = buy();
        shard.waitMillis(150);
        shard.a.asks(5_000, 0);
        shard.a.asks(5_100, 100);
        moveB(bidMove, 100);

        shard.a.reports(ChildState.CANCELLED, 0);

        assertThat(shard.order(order).children()).extracting(Child::venue).containsExactly("A", venue);
    }

    @ParameterizedTest
    @CsvSource({
        "session, 300, 300, 1",
        "session, 100, 100, 0",
        "session, 0, 300, 0",
        "feed, 100, 100, 1",
        "feed, 0, 100, 0"
    })
    void aWaitEndsOnceAnotherSuchMoveWouldLeaveNothingAndForABrokenFeedAtAnyMove(
            String broken, int bidMove, int askMove, int children) {
        if (broken.equals("session")) {
            shard.a.drop();
        } else {
            shard.market.feed("A").reset(0, Book.State.AWAITED);
        }
        long order = buy();
        shard.waitMillis(50);

        moveB(bidMove, askMove);
        shard.waitMillis(50);

        assertThat(shard.order(order).children()).hasSize(children);
    }

    private long buy() {
        return shard.submit(terms(Side.BUY, 100, 5_600, TimeInForce.IOC));
    }

    private void moveB(int bidMove, int askMove) {
        shard.b.asks(5_200, 0);
        shard.b.asks(5_200 + askMove, 100);
        shard.b.shows(true, 4_900 + bidMove, 100);
    }
}
