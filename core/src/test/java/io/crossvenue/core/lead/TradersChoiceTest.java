package io.crossvenue.core.lead;

import static io.crossvenue.core.lead.TestOrders.on;
import static io.crossvenue.core.lead.TestOrders.terms;
import static io.crossvenue.core.order.ChildState.CANCELLED;
import static io.crossvenue.core.order.ChildState.FILLED;
import static io.crossvenue.core.order.ChildState.WORKING;
import static io.crossvenue.core.order.Side.BUY;
import static io.crossvenue.core.order.Side.SELL;
import static io.crossvenue.core.order.TimeInForce.GTC;
import static io.crossvenue.core.order.TimeInForce.IOC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.crossvenue.core.Fees;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.OrderOptions;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.PassedOver;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.Stop;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.venue.VenueOrder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** How long an order works, where, and whether it may take. */
class TradersChoiceTest {
    private final TestShard shard = new TestShard(Finality.ORDERED);

    private long buyFor(int millis) {
        return shard.submit(terms(BUY, 100, 5_200, IOC).with(OrderOptions.NONE.withWorkForMillis(millis)));
    }

    private void fillOne(int number) {
        shard.a.reports(FILLED, 1, ScriptedVenue.fill("x" + number, 1));
    }

    @Test
    void anImmediateOrderStopsNibblingAfterFiveSecondsAndIsNeverPaused() {
        shard.a.asks(5_000, 1);
        long order = shard.buy(IOC);
        for (int i = 0; !shard.order(order).isFinal() && i < 100; i++) {
            shard.waitMillis(400);
            assertThat(shard.order(order).status()).isEqualTo(Status.WORKING);
            shard.a.asks(5_000 - 100 * i, 0);
            shard.a.asks(4_900 - 100 * i, 1);
            shard.a.feedCatchesUp();
            fillOne(i);
        }

        assertThat(shard.order(order).stop()).isEqualTo(Stop.TIME_UP);
        assertThat(shard.order(order).filled()).isEqualTo(13_00);
    }

    @Test
    void thePauseEndsWithTheChildThatCausedIt() {
        shard.a.asks(5_000, 40);
        long order = shard.buy(IOC);
        shard.waitMillis(1_600);
        assertThat(shard.order(order).status()).isEqualTo(Status.PAUSED);
        shard.b.asks(5_000, 60);

        shard.a.reports(FILLED, 40, ScriptedVenue.fill("x", 40));
        shard.waitMillis(1);

        assertThat(shard.b.orders).hasSize(1);
        assertThat(shard.order(order).status()).isEqualTo(Status.WORKING);
    }

    @Test
    void workingForNoTimeIsOneRound() {
        shard.a.asks(5_000, 100);
        shard.b.asks(5_100, 100);
        long order = buyFor(0);

        shard.a.reports(CANCELLED, 0);

        assertThat(shard.b.orders).isEmpty();
        assertThat(shard.order(order).stop()).isEqualTo(Stop.TIME_UP);
    }

    @Test
    void aNewLeaderDoesNotBeginTheTimeAgainOfAnOrderThatFastClocksDated() {
        shard.time.skewMicros = 7_000_000;
        long order = buyFor(1_000);
        shard.time.skewMicros = 0;
        shard.waitMillis(900);
        shard.newLeader();
        shard.waitMillis(200);

        assertThat(shard.order(order).status()).isEqualTo(Status.CANCELLED);
    }

    @Test
    void oneSlowClockAfterARestartDoesNotGiveAnOrderMoreTime() {
        long order = buyFor(1_000);
        shard.waitMillis(900);
        shard.time.skewMicros = -800_000;
        shard.time.doubtMicros = 800_000;
        shard.newLeader();
        shard.waitMillis(99);
        assertThat(shard.order(order).status()).isEqualTo(Status.WORKING);

        shard.waitMillis(1);

        assertThat(shard.order(order).status()).isEqualTo(Status.CANCELLED);
    }

    @Test
    void aNewOrderHasAllItsTimeWhileTheClocksDisagree() {
        shard.time.doubtMicros = 7_000_000;
        long order = buyFor(1_000);

        shard.waitMillis(999);

        assertThat(shard.order(order).status()).isEqualTo(Status.WORKING);
    }

    @Test
    void aGivenTimeIsSpentWaitingForSizeEvenUnderANewLeader() {
        long order = buyFor(3_000);
        shard.waitMillis(1_000);
        shard.newLeader();
        shard.waitMillis(1_000);
        shard.a.asks(5_000, 1);
        shard.waitMillis(2);
        fillOne(0);
        shard.a.asks(5_000, 0);
        shard.waitMillis(997);
        assertThat(shard.order(order).status()).isEqualTo(Status.WORKING);

        shard.waitMillis(1);

        assertThat(shard.order(order).status()).isEqualTo(Status.CANCELLED);
        assertThat(shard.order(order).filled()).isEqualTo(1_00);
    }

    @Test
    void onlyTheChosenVenuesAreUsedAndTheOthersAreExplained() {
        shard.a.asks(5_000, 100);
        shard.b.asks(5_100, 100);

        long order = shard.submit(on("B", terms(BUY, 100, 5_200, IOC)));

        assertThat(shard.a.orders).isEmpty();
        assertThat(shard.b.orders).hasSize(1);
        assertThat(shard.order(order).arrival().passedOver())
                .containsExactly(new PassedOver("A", 5_000, 100_00, PassedOver.Why.NOT_CHOSEN));
        assertThatThrownBy(() -> shard.submit(on("Z", terms(BUY, 1, 5_200, IOC))))
                .hasMessage("venues names the unknown venue 'Z'");
    }

    @Test
    void anOrderWithChosenVenuesDoesNotKeepSizeFromAMoreTimidOne() {
        shard.submit(on("A", terms(BUY, 100, 6_000, GTC)));
        shard.a.reports(WORKING, 0);
        shard.restOnA();

        shard.b.asks(5_100, 100);
        shard.waitMillis(5);

        assertThat(shard.a.cancels).containsExactly(shard.a.orders.get(1));
    }

    @Test
    void aPostOnlyOrderRestsShortOfEveryOfferAndFollowsThemUpToItsLimit() {
        shard.a.asks(5_500, 100);
        shard.b.asks(5_000, 100);
        Terms postOnly = on("A", terms(BUY, 100, 5_200, GTC).with(OrderOptions.NONE.withPostOnly(true)));
        assertThat(shard.leader.quote("T", "C", postOnly).legs()).isEmpty();
        shard.submit(postOnly);
        shard.a.reports(WORKING, 0);

        shard.b.asks(5_000, 0);
        shard.waitMillis(750);
        shard.a.reports(CANCELLED, 0);

        assertThat(shard.a.orders)
                .extracting(VenueOrder::price, VenueOrder::postOnly)
                .containsExactly(tuple(4_900, true), tuple(5_200, true));
    }

    @ParameterizedTest
    @EnumSource(Side.class)
    void theLastTickIsInReachWhereTheFeeRoundsUp(Side side) {
        TestShard dear = new TestShard(new VenueTerms("A", Finality.ORDERED, 100, 3_000, 0, Fees.KALSHI), Outcome.YES);
        int lastTick = side == BUY ? 9_900 : 100;
        dear.a.shows(side == SELL, lastTick, 100);

        dear.submit(terms(side, 100, side == BUY ? 9_999 : 1, IOC));
        assertThat(dear.a.orders).isEmpty();
        dear.submit(terms(side, 100, side == BUY ? 10_000 : 0, IOC));

        assertThat(dear.a.orders).extracting(VenueOrder::price).containsExactly(lastTick);
    }

    @Test
    void aSellCanBeAmendedToALimitOfNothing() {
        long order = shard.submit(on("A", terms(SELL, 100, 5_000, GTC)));
        shard.a.reports(WORKING, 0);

        shard.amend(order, new Amendment("lower", 0, 0, true));
        shard.a.reports(CANCELLED, 0);

        assertThat(shard.order(order).terms().limit()).isZero();
        assertThat(shard.a.child().price()).isEqualTo(100);
    }
}
