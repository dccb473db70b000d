package io.crossvenue.core.lead;

import static io.crossvenue.core.order.ChildState.CANCELLED;
import static io.crossvenue.core.order.TimeInForce.IOC;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.core.venue.VenueOrder;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What changes once children keep finding less than the books show. */
class ChildPlannerTest {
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

    private long buy(long size, int limit) {
        return shard.submit(new Terms(Side.BUY, Outcome.YES, size, limit, IOC, 0));
    }

    @Test
    void theFirstRoundStillGoesToTheBestPriceAndMayReachACentPastTheNextBest() {
        shard.a.asks(5_000, 100);
        shard.b.asks(5_100, 100);

        buy(100, 6_000);

        assertThat(shard.a.orders).extracting(VenueOrder::price).containsExactly(5_200);
        assertThat(shard.b.orders).isEmpty();
    }

    @Test
    void aLargeChildReachesNoFurtherThanTheNextBest() {
        shard.a.asks(5_000, 10_000);
        shard.b.asks(5_100, 100);

        buy(10_000, 6_000);

        assertThat(shard.a.orders).extracting(VenueOrder::price).containsExactly(5_100);
    }

    @Test
    void aSmallRemainderPaysACentForTheQuickerVenueAndALargeOneDoesNot() {
        shard.a.asks(5_000, 100_000);
        shard.b.asks(5_100, 100_000);

        for (long size : new long[] {100, 10_000}) {
            buy(size, 6_000);
            shard.waitMillis(30);
            shard.a.reports(ChildState.REJECTED, 0);
        }

        assertThat(shard.b.orders).extracting(VenueOrder::size).containsExactly(100L);
        assertThat(shard.a.orders).extracting(VenueOrder::size).containsExactly(100L, 10_000L, 10_000L);
    }

    @Test
    void aRemainderThatCanStillMeetTheHorizonGoesByPrice() {
        shard.a.asks(5_100, 100);
        shard.b.asks(5_000, 100);
        buy(100, 6_000);
        shard.b.asks(5_200, 100);
        shard.b.asks(5_000, 0);
        shard.waitMillis(1);

        shard.b.reports(ChildState.REJECTED, 0);

        assertThat(shard.a.orders).extracting(VenueOrder::size).containsExactly(100L);
    }

    @Test
    void aLateRemainderPaysUnderFiveCentsForTheQuickerVenue() {
        shard.a.asks(5_000, 100_000);
        shard.b.asks(5_600, 100_000);
        buy(100, 6_000);
        shard.waitMillis(30);
        shard.a.reports(ChildState.REJECTED, 0);
        assertThat(shard.b.orders).isEmpty();

        shard.b.asks(5_400, 100_000);
        shard.waitMillis(30);
        shard.a.reports(ChildState.REJECTED, 0);

        assertThat(shard.b.orders).extracting(VenueOrder::size).containsExactly(100L);
    }

    @Test
    void aChildForAQuickVenueReachesNoFurtherThanTheNextBest() {
        shard.b.asks(5_000, 100);
        shard.a.asks(5_100, 100);

        buy(100, 6_000);

        assertThat(shard.b.orders).extracting(VenueOrder::price).containsExactly(5_100);
    }

    @Test
    void anOrderThatWasGivenTimePaysNothingForSpeed() {
        shard.a.asks(5_000, 100);
        shard.b.asks(5_100, 100);
        Terms terms = new Terms(Side.BUY, Outcome.YES, 100, 6_000, IOC, 0);

        shard.submit(terms.with(terms.options().withWorkForMillis(3_000)));
        shard.waitMillis(30);
        shard.a.reports(ChildState.REJECTED, 0);

        assertThat(shard.a.orders).extracting(VenueOrder::price).containsExactly(5_100, 5_100);
        assertThat(shard.b.orders).isEmpty();
    }

    @Test
    void aRemainderShortOfABlockWaitsForTheFeedOnlyWithinTheHorizon() {
        shard.b.asks(5_000, 100);
        long order = buy(9_000, 5_200);
        shard.waitMillis(1);

        shard.b.reports(CANCELLED, 100, ScriptedVenue.fill("x", 100));
        shard.waitMillis(15);
        assertThat(shard.order(order).isFinal()).isFalse();
        shard.waitMillis(10);

        assertThat(shard.order(order).status()).isEqualTo(Status.CANCELLED);
    }

    @Test
    void aColleagueStepsAsideOnAQuickVenueForAGainThatIsNotWorthItOnASlowOne() {
        for (ScriptedVenue venue : List.of(shard.a, shard.b)) {
            ScriptedVenue other = venue == shard.a ? shard.b : shard.a;
            Terms sell = new Terms(Side.SELL, Outcome.YES, 1, 4_900, TimeInForce.GTC, 0);
            shard.submit(sell.with(sell.options().withVenues(List.of(venue.name))));
            venue.reports(ChildState.WORKING, 0);
            venue.asks(5_000, 100);
            other.asks(5_300, 100);

            buy(100, 6_000);

            venue.asks(5_000, 0);
            other.asks(5_300, 0);
            if (venue == shard.a) {
                other.reports(ChildState.FILLED, 100, ScriptedVenue.fill("x", 100));
                other.feedCatchesUp();
            }
        }

        assertThat(shard.a.cancels).isEmpty();
        assertThat(shard.b.cancels).hasSize(1);
    }

    @Test
    void sizeThatNoVenueShowsGoesAlongUpToDouble() {
        shard.a.asks(5_000, 100);

        buy(1_000, 5_200);

        assertThat(shard.a.orders).extracting(VenueOrder::size).containsExactly(200L);
    }

    @Test
    void aLargeRemainderWaitsForTheFeedBeforeItGivesUp() {
        shard.a.asks(5_000, 100);
        long order = buy(30_000, 5_200);
        shard.waitMillis(30);

        shard.a.reports(CANCELLED, 100, ScriptedVenue.fill("x", 100));
        shard.waitMillis(50);
        assertThat(shard.order(order).isFinal()).isFalse();
        shard.a.asks(5_000, 0);
        shard.a.feedCatchesUp();
        shard.waitMillis(5);

        assertThat(shard.order(order).status()).isEqualTo(Status.CANCELLED);
    }

    @Test
    void theRoomGoesOnceTheBooksHaveHeldForAWhile() {
        shard.waitMillis(10_000);
        shard.a.asks(5_000, 100);

        buy(1_000, 6_000);

        assertThat(List.<Object>of(shard.a.child().price(), shard.a.child().size()))
                .containsExactly(5_000, 100L);
    }
}
