package io.crossvenue.core.lead;

import static io.crossvenue.core.lead.TestOrders.terms;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.Fees;
import io.crossvenue.core.RoutingEvent;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.TimeInForce;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Orders that wait on one contract are served in order of arrival, and each costs as few plans however many there are. */
class CrowdTest {
    private final TestShard shard =
            new TestShard(new VenueTerms("A", Finality.ORDERED, 100, 1_000_000, 0, Fees.FREE), Outcome.YES);

    @Test
    void waitingCostsNoMoreForALargerCrowd() {
        assertThat(plansWhileWaiting(2_000)).isLessThanOrEqualTo(new CrowdTest().plansWhileWaiting(100));
    }

    private long plansWhileWaiting(int orders) {
        awaitABrokenFeed(orders);
        long before = plans();
        for (int millis = 0; millis < 200; millis++) {
            shard.a.asks(5_100, (millis % 2 == 0 ? 50L : 100L) * orders);
            shard.waitMillis(1);
        }
        assertThat(shard.a.orders).isEmpty();
        return plans() - before;
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 2_000})
    void whenTheWaitEndsTheWholeCrowdGoesDownTheBookAtOnce(int orders) {
        List<Long> crowd = awaitABrokenFeed(orders);
        shard.a.asks(5_100, 50L * orders);
        shard.a.asks(5_200, 50L * orders);

        shard.market.feed("B").reset(0, Book.State.OPEN);
        shard.waitMillis(5);

        assertThat(crowd.subList(0, orders / 2))
                .allMatch(order -> pricesOf(order).equals(List.of(5_100)));
        assertThat(crowd.subList(orders / 2, orders))
                .allMatch(order -> pricesOf(order).equals(List.of(5_200)));
        assertThat(plans()).isLessThanOrEqualTo(3L * orders);
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 900})
    void newSizeWakesOnlyTheOldestOrdersThatItCanServe(int orders) {
        shard.a.asks(5_000, 100);
        shard.buy(TimeInForce.IOC);
        shard.a.reports(ChildState.FILLED, 100, ScriptedVenue.fill("x", 100));
        shard.b.asks(5_000, 100);
        shard.b.feedCatchesUp();
        shard.market.feed("B").broke();
        List<Long> timid = submit(orders, 5_000);
        List<Long> bold = submit(orders, 5_200);
        shard.market.feed("B").reset(0, Book.State.OPEN);
        long before = plans();

        shard.a.asks(5_100, 200);
        long latest = shard.buy(TimeInForce.IOC);

        assertThat(bold).filteredOn(order -> !pricesOf(order).isEmpty()).isEqualTo(bold.subList(0, 2));
        assertThat(timid).allMatch(order -> pricesOf(order).isEmpty());
        assertThat(pricesOf(latest)).isEmpty();
        assertThat(plans() - before).isLessThanOrEqualTo(6);
    }

    @Test
    void aLegThatWaitsForAColleagueKeepsItsTurnWhenItsSizeLeavesTheFeed() {
        shard.a.asks(5_000, 100);
        shard.b.asks(5_200, 100);
        shard.submit(TestOrders.on("A", terms(Side.SELL, 1, 4_900, TimeInForce.GTC)));
        shard.a.reports(ChildState.WORKING, 0);
        shard.a.asks(4_900, 1);
        shard.a.feedCatchesUp();
        long earlier = shard.buy(TimeInForce.IOC);
        assertThat(shard.a.cancels).hasSize(1);

        shard.a.asks(5_000, 0);
        long later = shard.buy(TimeInForce.IOC);

        assertThat(pricesOf(earlier)).containsExactly(5_200);
        assertThat(pricesOf(later)).isEmpty();
    }

    /** Each order waits for B's cheaper offer to be shown again, and holds 100 on A meanwhile. */
    private List<Long> awaitABrokenFeed(int orders) {
        shard.a.asks(5_100, 100L * orders);
        shard.b.asks(5_000, 100);
        shard.b.feedCatchesUp();
        shard.market.feed("B").broke();
        return submit(orders, 5_200);
    }

    private List<Long> submit(int orders, int limit) {
        return IntStream.range(0, orders)
                .mapToObj(each -> shard.submit(terms(Side.BUY, 100, limit, TimeInForce.IOC)))
                .toList();
    }

    private long plans() {
        return Collections.frequency(shard.events, RoutingEvent.ORDER_PLANNED);
    }

    private List<Integer> pricesOf(long order) {
        return shard.order(order).children().stream()
                .map(child -> child.intent().price())
                .toList();
    }
}
