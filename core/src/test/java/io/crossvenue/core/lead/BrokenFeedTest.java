package io.crossvenue.core.lead;

import static io.crossvenue.core.lead.TestOrders.on;
import static io.crossvenue.core.lead.TestOrders.terms;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.crossvenue.core.Fees;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Listing;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.core.venue.VenueOrder;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A price that is not known is not an empty book. A shows 0.30 to 0.80, and B offers 0.50. */
class BrokenFeedTest {
    private final TestShard shard = new TestShard(Finality.ORDERED);

    @BeforeEach
    void show() {
        shard.a.shows(true, 3_000, 100);
        shard.a.asks(8_000, 100);
        shard.b.asks(5_000, 100);
    }

    @Test
    void postOnlyOrdersStayShortOfTheLastPriceUntilTheFeedIsBack() {
        postOnA();
        shard.market.feed("B").broke();
        shard.waitMillis(2_000);
        postOnA();
        shard.market.feed("B").reset(0, Book.State.OPEN);
        shard.waitMillis(2_000);
        assertThat(shard.a.orders).extracting(VenueOrder::price).containsExactly(4_900, 4_900);
        assertThat(shard.a.cancels).isEmpty();

        shard.b.asks(6_000, 100);
        shard.b.feedCatchesUp();
        shard.waitMillis(300);

        assertThat(shard.a.cancels).hasSize(2);
    }

    @Test
    void besideABookThatWasNeverSeenAPostOnlyOrderOnlyJoinsTheBestBid() {
        shard.change(new DeskChange.PutContracts(List.of(new Contract(
                "C", "", List.of(new Listing("A", "C.A", Outcome.YES), new Listing("B", "C.NEW", Outcome.YES))))));
        shard.market.follow(shard.ledger.desk());

        postOnA();
        shard.waitMillis(2_000);

        assertThat(shard.a.orders).extracting(VenueOrder::price).containsExactly(3_000);
        assertThat(shard.a.cancels).isEmpty();
    }

    @Test
    void aChildOnATickThatOnlyTheBookShowedKeepsItsPlace() {
        shard.a.asks(7_990, 100);
        shard.submit(on("A", terms(Side.BUY, 100, 4_550, TimeInForce.GTC)));
        shard.a.reports(ChildState.WORKING, 0);

        shard.market.feed("A").broke();
        shard.waitMillis(1_000);

        assertThat(shard.a.child().price()).isEqualTo(4_550);
        assertThat(shard.a.cancels).isEmpty();
    }

    @Test
    void aShareWaitsForTheCheaperVenuesFeedToComeBack() {
        shard.b.feedCatchesUp();
        shard.market.feed("B").broke();
        shard.submit(terms(Side.BUY, 150, 9_000, TimeInForce.IOC));
        shard.waitMillis(1_000);
        assertThat(shard.a.orders).extracting(VenueOrder::sizeHundredths).containsExactly(50_00L);
        assertThat(shard.b.orders).isEmpty();

        shard.market.feed("B").reset(0, Book.State.OPEN);
        shard.b.asks(5_100, 100);
        shard.b.feedCatchesUp();
        shard.waitMillis(5);

        assertThat(shard.b.orders).extracting(VenueOrder::price).containsExactly(5_100);
    }

    @Test
    void aVenueThatStillAnswersIsTriedAtItsLastPriceForItsLastSize() {
        breakTheFeedOfAVenueThatStillAnswers();

        shard.submit(terms(Side.BUY, 60, 9_000, TimeInForce.IOC));
        shard.submit(terms(Side.BUY, 60, 9_000, TimeInForce.IOC));

        assertThat(shard.b.orders.subList(1, shard.b.orders.size()))
                .extracting(VenueOrder::price, VenueOrder::sizeHundredths)
                .containsExactly(tuple(5_000, 60_00L), tuple(5_000, 40_00L));
        assertThat(shard.a.orders).extracting(VenueOrder::sizeHundredths).containsExactly(20_00L);
    }

    @Test
    void anOrderDoesNotPayForSpeedWhereSuchAChildNeedsNoWait() {
        breakTheFeedOfAVenueThatStillAnswers();
        Terms terms = terms(Side.BUY, 60, 9_000, TimeInForce.IOC);

        long order = shard.submit(terms.with(terms.options().withPayForSpeed(5_000)));

        assertThat(shard.order(order).children()).extracting(Child::venue).containsExactly("B");
    }

    @Test
    void anOrderThatFindsThatPriceGoneTakesTheNextBestAtOnce() {
        breakTheFeedOfAVenueThatStillAnswers();
        shard.submit(terms(Side.BUY, 60, 9_000, TimeInForce.IOC));

        shard.b.reports(ChildState.CANCELLED, 0);

        assertThat(shard.b.orders).hasSize(2);
        assertThat(shard.a.orders).extracting(VenueOrder::sizeHundredths).containsExactly(60_00L);
    }

    @Test
    void aVenueThatThenStallsGetsNoMoreChildrenAfterOneRoundTrip() {
        breakTheFeedOfAVenueThatStillAnswers();
        shard.submit(terms(Side.BUY, 10, 9_000, TimeInForce.IOC));
        shard.waitMillis(60);

        long later = shard.submit(terms(Side.BUY, 10, 9_000, TimeInForce.IOC));
        shard.waitMillis(2_000);

        assertThat(shard.b.orders).hasSize(2);
        assertThat(shard.order(later).children()).extracting(Child::venue).containsExactly("A");
    }

    @Test
    void suchAChildNeverMeetsAColleague() {
        shard.submit(on("B", terms(Side.SELL, 5, 4_900, TimeInForce.GTC)));
        shard.b.reports(ChildState.WORKING, 0);
        breakTheFeedOfAVenueThatStillAnswers();

        long order = shard.submit(terms(Side.BUY, 60, 9_000, TimeInForce.IOC));

        assertThat(shard.order(order).children()).isEmpty();
    }

    private void breakTheFeedOfAVenueThatStillAnswers() {
        shard.submit(on("B", terms(Side.BUY, 1, 1_000, TimeInForce.GTC)));
        shard.b.feedCatchesUp();
        shard.market.feed("B").broke();
        shard.waitMillis(20);
        shard.b.reports(ChildState.WORKING, 0);
    }

    @Test
    void aCrowdGoesOnWaitingForTheFeedIfTheOtherVenueRejectsItsChildren() {
        shard.change(new DeskChange.PutVenues(List.of(new VenueTerms("A", Finality.ORDERED, 100, 50, 0, Fees.FREE))));
        shard.a.asks(8_000, 100_000);
        shard.b.asks(5_000, 100_000);
        shard.b.feedCatchesUp();
        shard.market.feed("B").broke();
        List<Long> orders = new ArrayList<>();

        for (int waited = 0, told = 0; waited < 1_500; waited += 2) {
            while (orders.size() < 200 && shard.a.orders.isEmpty()) {
                orders.add(shard.submit(terms(Side.BUY, 10, 9_000, TimeInForce.IOC)));
            }
            for (; told < shard.a.orders.size(); told++) {
                shard.a.tells(shard.a.orders.get(told).childId(), ChildState.REJECTED);
            }
            shard.waitMillis(2);
        }

        assertThat(orders).allMatch(order -> shard.order(order).stop() == null);
    }

    @Test
    void aFeedThatStaysBrokenHoldsNobodyUp() {
        shard.b.feedCatchesUp();
        shard.market.feed("B").broke();
        shard.submit(terms(Side.BUY, 50, 9_000, TimeInForce.IOC));
        shard.waitMillis(2_010);
        assertThat(shard.a.orders).hasSize(1);

        shard.submit(terms(Side.BUY, 50, 9_000, TimeInForce.IOC));

        assertThat(shard.a.orders).hasSize(2);
    }

    private void postOnA() {
        Terms terms = on("A", terms(Side.BUY, 100, 7_000, TimeInForce.GTC));
        shard.submit(terms.with(terms.options().withPostOnly(true)));
        shard.a.reports(ChildState.WORKING, 0);
    }
}
