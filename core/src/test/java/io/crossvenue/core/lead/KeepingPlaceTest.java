package io.crossvenue.core.lead;

import static io.crossvenue.core.lead.TestOrders.on;
import static io.crossvenue.core.lead.TestOrders.tell;
import static io.crossvenue.core.lead.TestOrders.terms;
import static io.crossvenue.core.order.ChildState.CANCELLED;
import static io.crossvenue.core.order.ChildState.FILLED;
import static io.crossvenue.core.order.ChildState.WORKING;
import static io.crossvenue.core.order.Side.BUY;
import static io.crossvenue.core.order.Side.SELL;
import static io.crossvenue.core.order.TimeInForce.GTC;
import static io.crossvenue.core.order.TimeInForce.IOC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.ListingTerms;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Hold;
import io.crossvenue.core.order.OrderOptions;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.venue.VenueOrder;
import io.crossvenue.core.venue.VenueReport;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A child is pulled only if it breaks its order's terms, or if it can then be bettered or put back. */
class KeepingPlaceTest {
    private final TestShard shard = new TestShard(Finality.ORDERED);

    private long postOnA(Side side, int limit) {
        long order = shard.submit(on("A", terms(side, 100, limit, GTC).with(OrderOptions.NONE.withPostOnly(true))));
        shard.a.reports(WORKING, 0);
        return order;
    }

    @ParameterizedTest
    @EnumSource(Side.class)
    void aPostOnlyOrderBacksAwayFromAnotherVenuesPrice(Side side) {
        long order = postOnA(side, side == BUY ? 5_500 : 4_500);
        int childrenMax = shard.order(order).childrenMax();

        shard.b.shows(side == SELL, side == BUY ? 4_500 : 5_500, 100);
        shard.waitMillis(2);
        shard.a.reports(CANCELLED, 0);

        assertThat(shard.a.cancels).hasSize(1);
        assertThat(shard.a.child().price()).isEqualTo(side == BUY ? 4_400 : 5_600);
        assertThat(shard.order(order).childrenMax()).isEqualTo(childrenMax + 1);
    }

    @Test
    void itBacksAwayEvenIfABolderOrderCannotTakeThatPrice() {
        shard.submit(terms(BUY, 100, 6_000, GTC));
        postOnA(BUY, 5_500);
        VenueOrder posted = shard.a.child();
        shard.b.drop();

        shard.b.asks(5_500, 100);
        shard.waitMillis(2);

        assertThat(shard.a.cancels).containsExactly(posted);
    }

    @Test
    void aHaltedVenuesFrozenOfferCountsOnlyOnceItTradesAgain() {
        shard.a.asks(7_000, 100);
        shard.b.asks(5_000, 100);
        shard.market.feed("B").halt(true);
        postOnA(BUY, 6_500);
        shard.waitMillis(1_000);
        assertThat(shard.a.cancels).isEmpty();

        shard.market.feed("B").halt(false);
        shard.waitMillis(2);
        shard.a.reports(CANCELLED, 0);

        assertThat(shard.a.orders).extracting(VenueOrder::price).containsExactly(6_500, 4_900);
    }

    @Test
    void aFrozenOfferIsNotTheMarketForTheLimitOnDistance() {
        shard.change(new DeskChange.SetLimits("", new Limits(0, 0, 500, 0, 0, 0)));
        shard.a.asks(7_000, 100);
        shard.b.asks(5_000, 100);
        shard.market.feed("B").halt(true);

        shard.submit(terms(BUY, 100, 7_000, IOC));

        assertThat(shard.a.orders).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBidThatStepsAsideGetsItsPriceBackHoweverLateTheTakersAnswer(boolean failover) {
        shard.a.shows(true, 4_500, 50);
        long bid = shard.submit(on("A", terms(BUY, 10, 5_000, GTC)));
        shard.a.reports(WORKING, 0);
        shard.submit(on("A", terms(SELL, 100, 4_000, GTC)));
        shard.a.reports(CANCELLED, 0);
        VenueOrder taker = shard.a.child();
        assertThat(taker.immediate()).isTrue();
        shard.a.shows(true, 4_500, 0);
        if (failover) {
            shard.newLeader();
        }
        answerAllBut(taker, 5_000);

        shard.a.says(new VenueReport.Found(
                taker.childId(),
                shard.a.now(),
                0,
                shard.a.now(),
                FILLED,
                50_00,
                List.of(new Execution("x", 4_500, 50_00, 0)),
                VenueReport.Trouble.NONE,
                ""));
        answerAllBut(taker, 3_000);

        assertThat(shard.order(bid).children())
                .extracting(child -> child.intent().price(), child -> child.state())
                .containsExactly(tuple(5_000, CANCELLED), tuple(4_400, CANCELLED), tuple(5_000, WORKING));
        assertThat(shard.a.orders)
                .filteredOn(child -> child.side() == SELL && !child.immediate())
                .extracting(VenueOrder::price)
                .containsOnly(5_100);
    }

    /** For this long, A acknowledges each new child and confirms each cancel. */
    private void answerAllBut(VenueOrder silent, int millis) {
        int acknowledged = shard.a.orders.indexOf(silent) + 1;
        for (int waited = 0, confirmed = 0; waited < millis; waited += 10) {
            for (; acknowledged < shard.a.orders.size(); acknowledged++) {
                tell(shard.a, shard.a.orders.get(acknowledged), WORKING, "");
            }
            for (; confirmed < shard.a.cancels.size(); confirmed++) {
                tell(shard.a, shard.a.cancels.get(confirmed), CANCELLED, "");
            }
            shard.waitMillis(10);
        }
    }

    @Test
    void aRemainderThatCouldNotRestAgainStepsAsideOnlyForOverADollarEachAndMayStillTake() {
        shard.a.asks(5_500, 10_000);
        shard.b.asks(5_600, 10_000);
        long colleague = shard.submit(on("A", terms(SELL, 10, 5_400, GTC)));
        shard.a.reports(WORKING, 7, new Execution("x", 5_400, 7_00, 0));
        shard.market.feed("A").publish(0, new ListingTerms(100, 5_00, null));

        shard.submit(terms(BUY, 300, 7_500, IOC));
        assertThat(shard.a.cancels).isEmpty();
        shard.submit(terms(BUY, 301, 7_500, IOC));
        assertThat(shard.a.cancels).hasSize(1);

        shard.a.reports(CANCELLED, 7);
        shard.a.reports(ChildState.FILLED, 301, new Execution("y", 5_500, 301_00, 0));
        shard.waitMillis(1_000);
        assertThat(shard.order(colleague).hold()).isEqualTo(Hold.BELOW_MIN_SIZE);
        shard.a.shows(true, 5_400, 100);
        shard.a.feedCatchesUp();
        shard.waitMillis(300);
        assertThat(List.<Object>of(shard.a.child().side(), shard.a.child().sizeHundredths()))
                .containsExactly(SELL, 3_00L);
    }

    @Test
    void aChildIsNotPulledForALittleIfTheRestCouldNotRestAgain() {
        shard.restOnA();
        shard.market.feed("A").publish(0, new ListingTerms(100, 100_00, null));
        shard.market.feed("B").publish(0, new ListingTerms(100, 100_00, null));

        shard.b.asks(5_000, 10);
        shard.waitMillis(500);
        assertThat(shard.a.cancels).isEmpty();
        shard.b.asks(5_000, 90);
        shard.waitMillis(2);

        assertThat(shard.a.cancels).hasSize(1);
    }

    @Test
    void norIfTheOrderHasNoChildLeftToRestItWith() {
        shard.change(new DeskChange.SetLimits("", new Limits(0, 0, 0, 0, 0, 2)));
        shard.restOnA();

        shard.b.asks(5_000, 10);
        shard.waitMillis(500);

        assertThat(shard.a.cancels).isEmpty();
    }

    @Test
    void aChildOnAHaltedVenueClaimsNothingThatOthersCouldTake() {
        shard.restOnA();
        shard.market.feed("A").halt(true);
        shard.b.asks(5_000, 100);
        shard.waitMillis(5);

        shard.buy(IOC);

        assertThat(shard.a.cancels).isEmpty();
        assertThat(shard.b.orders).hasSize(1);
    }
}
