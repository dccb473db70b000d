package io.crossvenue.core.lead;

import static io.crossvenue.core.lead.TestOrders.on;
import static io.crossvenue.core.lead.TestOrders.terms;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.RoutingEvent;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.PassedOver;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Stop;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Beside eight waiting orders, an immediate order takes only sure size, and is planned only if there may be some. */
class SureSizeInCrowdsTest {
    /** What a leader assumes until it has timed a venue. */
    private static final int TRIP_MILLIS = 50;

    private static final Terms HALF_A_CONTRACT = new Terms(Side.BUY, Outcome.YES, 50, 5_200, TimeInForce.IOC, 0);

    private final TestShard shard = new TestShard(Finality.ORDERED);

    @Test
    void anOrderInACrowdDoesNotWaitForSizeInDoubt() {
        cheaperSizeIsInDoubt();
        submit(8, buy(4_000));

        assertThat(venuesOf(shard.submit(buy(5_200)))).containsExactly("B");
    }

    @Test
    void oneBesideSevenOthersDoes() {
        cheaperSizeIsInDoubt();
        submit(7, buy(4_000));

        assertWaits(shard.submit(buy(5_200)));
    }

    @Test
    void soDoOrdersThatHaveBeenGivenTime() {
        cheaperSizeIsInDoubt();
        shard.b.asks(5_100, 200);
        submit(8, buy(4_000));

        assertWaits(shard.submit(buy(5_200).with(buy(5_200).options().withWorkForMillis(5_000))));
        assertWaits(shard.submit(terms(Side.BUY, 100, 5_200, TimeInForce.GTC)));
    }

    @Test
    void aCrowdStillWaitsForABrokenFeed() {
        allSizeIsClaimed();
        submit(8, buy(4_000));
        shard.a.asks(5_100, 100);
        shard.b.asks(5_000, 100);
        shard.b.feedCatchesUp();
        shard.market.feed("B").broke();

        assertWaits(shard.submit(buy(5_200)));
    }

    @Test
    void anOrderInACrowdDoesNotWaitForSizeThatAnotherHolds() {
        anotherOrderHoldsAllSize();
        submit(7, buy(5_200)).forEach(this::assertWaits);

        assertThat(shard.order(shard.submit(buy(5_200))).isFinal()).isTrue();
    }

    @Test
    void itDoesWhileAVenueIsNotReady() {
        anotherOrderHoldsAllSize();
        shard.b.drop();

        submit(10, buy(5_200)).forEach(this::assertWaits);
    }

    @Test
    void aCrowdThatAwaitsARefillIsNotPlannedMeanwhile() {
        List<Long> crowd = crowdAwaitsARefill(buy(5_200));
        long before = plans();

        shard.waitMillis(TRIP_MILLIS * 3 / 4);

        assertThat(plans()).isEqualTo(before);
        crowd.forEach(this::assertWaits);
    }

    @Test
    void anOrderJoinsACrowdUnplannedUnlessItIsBolder() {
        crowdAwaitsARefill(buy(5_200));
        shard.b.asks(5_300, 100);
        long before = plans();

        assertWaits(shard.submit(buy(5_200)));
        assertWaits(shard.submit(buy(5_100)));
        assertThat(plans()).isEqualTo(before);

        assertThat(venuesOf(shard.submit(buy(5_300)))).containsExactly("B");
    }

    @Test
    void aCrowdEndsUnplannedWhileEightOthersWait() {
        List<Long> crowd = crowdAwaitsARefill(buy(5_200));
        shard.waitMillis(TRIP_MILLIS / 2);
        submit(8, buy(5_200));
        long before = plans();

        shard.waitMillis(TRIP_MILLIS * 3 / 4);

        assertThat(crowd).allMatch(order -> shard.order(order).stop() == Stop.NO_LIQUIDITY);
        assertThat(plans()).isEqualTo(before);
    }

    @Test
    void aRefillGoesToTheOldestOrdersWhetherTheyWerePlannedOrNot() {
        List<Long> crowd = crowdAwaitsARefill(buy(5_200));

        shard.b.asks(5_100, 1_500);
        long latest = shard.submit(buy(5_200));
        shard.waitMillis(3);

        assertThat(crowd).filteredOn(order -> !venuesOf(order).isEmpty()).isEqualTo(crowd.subList(0, 15));
        assertWaits(latest);
        assertThat(shard.order(latest).arrival().passedOver())
                .extracting(PassedOver::why)
                .containsExactly(PassedOver.Why.CLAIMED, PassedOver.Why.CLAIMED);
    }

    @Test
    void olderOrdersThatCannotUseARefillDoNotKeepItFromAYoungerOne() {
        fractionsAwaitARefill();
        long whole = shard.submit(buy(5_200));

        shard.b.asks(5_100, 500);
        shard.waitMillis(3);

        assertThat(venuesOf(whole)).containsExactly("B");
    }

    @Test
    void aNewOrderTakesARefillThatItsCrowdCannotUse() {
        fractionsAwaitARefill();

        shard.b.asks(5_100, 500);

        assertThat(venuesOf(shard.submit(buy(5_200)))).containsExactly("B");
    }

    @Test
    void aCrowdOnOneVenueSaysNothingOfAnother() {
        crowdAwaitsARefill(on("A", buy(5_200)));
        shard.b.asks(5_100, 100);

        assertThat(venuesOf(shard.submit(buy(5_200)))).containsExactly("B");
    }

    @Test
    void anOrderIsPlannedWhileAVenueIsNotReady() {
        crowdAwaitsARefill(buy(5_200));
        shard.b.drop();
        long before = plans();

        shard.submit(buy(5_200));

        assertThat(plans()).isGreaterThan(before);
    }

    /** A child is on its way to A for all that the books show. Later orders stay for a round trip. */
    private void allSizeIsClaimed() {
        shard.a.asks(5_000, 100);
        shard.submit(buy(5_200));
    }

    /** Only A trades fractions. */
    private void fractionsAwaitARefill() {
        shard.change(
                new DeskChange.PutVenues(List.of(shard.ledger.desk().venue("A").withSizeStep(1))));
        crowdAwaitsARefill(HALF_A_CONTRACT);
        submit(20, HALF_A_CONTRACT);
    }

    private List<Long> crowdAwaitsARefill(Terms terms) {
        allSizeIsClaimed();
        List<Long> crowd = submit(20, terms);
        shard.waitMillis(5); // The first eight began to wait before there was a crowd.
        return crowd;
    }

    /** A's level has fallen by the size of a child that is out. That may be its trade, or another firm's. */
    private void cheaperSizeIsInDoubt() {
        shard.a.asks(5_000, 200);
        shard.submit(buy(5_200));
        shard.waitMillis(10);
        shard.a.asks(5_000, 100);
        shard.a.feedCatchesUp();
        shard.b.asks(5_100, 100);
    }

    /** It waits for a colleague to step aside. */
    private void anotherOrderHoldsAllSize() {
        shard.a.asks(5_000, 100);
        shard.submit(on("A", terms(Side.SELL, 1, 4_900, TimeInForce.GTC)));
        shard.a.reports(ChildState.WORKING, 0);
        shard.a.asks(4_900, 1);
        shard.a.feedCatchesUp();
        shard.submit(buy(5_200));
        assertThat(shard.a.cancels).hasSize(1);
    }

    private static Terms buy(int limit) {
        return terms(Side.BUY, 100, limit, TimeInForce.IOC);
    }

    private List<Long> submit(int orders, Terms terms) {
        return IntStream.range(0, orders).mapToObj(each -> shard.submit(terms)).toList();
    }

    private void assertWaits(long order) {
        assertThat(shard.order(order).stop()).isNull();
        assertThat(venuesOf(order)).isEmpty();
    }

    private List<String> venuesOf(long order) {
        return shard.order(order).children().stream().map(Child::venue).toList();
    }

    private long plans() {
        return Collections.frequency(shard.events, RoutingEvent.ORDER_PLANNED);
    }
}
