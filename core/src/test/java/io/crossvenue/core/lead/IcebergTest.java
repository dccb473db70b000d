package io.crossvenue.core.lead;

import static io.crossvenue.core.lead.ScriptedVenue.fill;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.core.Fees;
import io.crossvenue.core.RoutingEvent;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.ListingTerms;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.ExtraTerms;
import io.crossvenue.core.order.OrderOptions;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.core.venue.VenueOrder;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class IcebergTest {
    private final TestShard shard = new TestShard(Finality.ORDERED);

    @BeforeEach
    void quote() {
        shard.a.shows(true, 4_000, 10);
        shard.b.shows(true, 4_900, 10);
    }

    @Test
    void itShowsItsDisplayAndIsRefilledOnceHalfOfThatHasFilled() {
        long order = iceberg(1_000, 100);
        VenueOrder first = shard.a.child();

        shard.a.tells(first.childId(), ChildState.WORKING, 49, fill("x1", 49));
        shard.waitMillis(1_000);
        assertThat(sizes(order)).containsExactly(100L);

        shard.a.tells(first.childId(), ChildState.WORKING, 60, fill("x2", 11));
        assertThat(sizes(order)).containsExactly(100L, 60L);
        assertThat(shard.order(order).status()).isEqualTo(Status.WORKING);
    }

    @Test
    @ExpectedToFail(value = "a refill does not look at what it leaves", withExceptions = AssertionError.class)
    void itLeavesNoRestUnderTheLeastSize() {
        List.of("A", "B").forEach(venue -> shard.market.feed(venue).publish(0, new ListingTerms(100, 5_00, Fees.FREE)));
        long order = iceberg(23, 10);

        shard.a.reports(ChildState.FILLED, 10, fill("x1", 10));

        assertThat(sizes(order)).containsExactly(10L, 8L);
    }

    @Test
    void aNewLeaderDoesNotRefillBesideAChildWhoseFateIsUnknown() {
        long order = shard.submit(terms(1_000, 100));

        shard.newLeader();
        shard.waitMillis(900);
        assertThat(sizes(order)).containsExactly(100L);

        shard.a.answers(ChildState.FILLED, 100, fill("x1", 100));
        assertThat(sizes(order)).containsExactly(100L, 100L);
    }

    @Test
    void itsHiddenSizeTakesAnyOfferAndItsChildKeepsItsPlace() {
        long order = iceberg(1_000, 100);
        shard.newLeader();

        shard.b.asks(5_100, 700);
        shard.waitMillis(50);

        assertThat(sizes(order)).containsExactly(100L, 700L);
        assertThat(shard.order(order).children().get(1).intent().resting()).isFalse();
        assertThat(shard.a.cancels).isEmpty();
    }

    @Test
    void itsHiddenSizeCostsNothingWhileNoOfferComes() {
        iceberg(1_000, 100);
        shard.waitMillis(1_000);
        shard.events.clear();

        for (int look = 0; look < 30; look++) {
            shard.a.answersEveryQuery();
            shard.waitMillis(100);
        }

        // Its venue's answers bring a look now and then. An order that lacks a place gets four a second.
        assertThat(shard.events).filteredOn(RoutingEvent.ORDER_PLANNED::equals).hasSizeLessThan(3);
    }

    @Test
    void itsLastChildIsWhatIsLeft() {
        long order = iceberg(130, 100);

        shard.a.reports(ChildState.WORKING, 30, fill("x1", 30));

        assertThat(sizes(order)).containsExactly(100L, 30L);
    }

    @Test
    void aDisplayThatNoVenueTakesIsRefused() {
        shard.market.feed("A").publish(0, new ListingTerms(100, 20_00, Fees.FREE));
        shard.market.feed("B").publish(0, new ListingTerms(100, 5_00, Fees.FREE));

        assertThatThrownBy(() -> shard.submit(terms(1_000, 4))).hasMessageContaining("least size of 5");
    }

    private long iceberg(long size, long display) {
        long order = shard.submit(terms(size, display));
        shard.a.reports(ChildState.WORKING, 0);
        return order;
    }

    private static Terms terms(long size, long display) {
        return TestOrders.terms(Side.BUY, size, 5_200, TimeInForce.GTC)
                .with(OrderOptions.NONE.with(ExtraTerms.NONE.withDisplaySize(Sizes.of(display))));
    }

    private List<Long> sizes(long order) {
        return shard.order(order).children().stream()
                .map(child -> Sizes.whole(child.intent().size()))
                .toList();
    }
}
