package io.crossvenue.core.lead;

import static io.crossvenue.core.lead.ScriptedVenue.fill;
import static io.crossvenue.core.order.ChildState.CANCELLED;
import static io.crossvenue.core.order.ChildState.FILLED;
import static io.crossvenue.core.order.ChildState.REJECTED;
import static io.crossvenue.core.order.ChildState.WORKING;
import static io.crossvenue.core.order.TimeInForce.GTC;
import static io.crossvenue.core.order.TimeInForce.GTD;
import static io.crossvenue.core.order.TimeInForce.IOC;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.Fees;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Fill;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Saving;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.core.venue.VenueOrder;
import java.util.List;
import org.junit.jupiter.api.Test;

class RoutingTest {
    private final TestShard shard = new TestShard(Finality.ORDERED);

    @Test
    void anOrderIsSplitByNetPriceAndKnowsWhatItSaved() {
        shard.a.asks(5_000, 60);
        shard.a.asks(5_200, 100);
        shard.b.asks(5_100, 100);

        long order = shard.buy(IOC);
        shard.a.reports(FILLED, 60, fill("a", 60));
        shard.b.reports(FILLED, 40, new Execution("b", 5_100, 40_00, 0));

        assertThat(shard.a.orders).extracting(VenueOrder::sizeHundredths).containsExactly(60_00L);
        assertThat(shard.order(order).status()).isEqualTo(Status.FILLED);
        assertThat(shard.order(order).arrival().bestVenue()).isEqualTo("A");
        assertThat(shard.order(order).saving()).isEqualTo(new Saving(100_00, 400_000));
    }

    @Test
    void aClaimLastsUntilTheFeedHasCaughtUpWithItsChild() {
        shard.a.asks(5_000, 100);
        shard.buy(IOC);
        shard.waitMillis(1);

        shard.a.reports(FILLED, 100, fill("x", 100));
        long early = shard.buy(IOC);
        shard.waitMillis(5);
        assertThat(shard.order(early).children()).isEmpty();

        shard.a.feedCatchesUp();
        long afterRefill = shard.buy(IOC);

        assertThat(shard.order(early).children()).hasSize(1);
        assertThat(shard.order(afterRefill).children()).isEmpty();
    }

    @Test
    void aRefillThatShowsAtOnceGoesToTheOrderThatIsStillWaiting() {
        shard.a.asks(5_000, 100);
        shard.buy(IOC);
        shard.waitMillis(1);

        long waiting = shard.buy(IOC);
        shard.a.reports(FILLED, 100, fill("x", 100));
        assertThat(shard.order(waiting).children()).isEmpty();
        shard.a.feedCatchesUp();
        long afterRefill = shard.buy(IOC);

        assertThat(shard.order(waiting).children()).hasSize(1);
        assertThat(shard.order(afterRefill).children()).isEmpty();
    }

    @Test
    void aMissMarksTheLevelAsGone() {
        shard.a.asks(5_000, 5_000);
        long order = shard.buy(IOC);
        shard.waitMillis(2);

        shard.a.reports(CANCELLED, 0);

        assertThat(shard.a.orders).hasSize(1);
        assertThat(shard.order(order).status()).isEqualTo(Status.CANCELLED);
    }

    @Test
    void noChildReachesTheDesksOwnRestingOrder() {
        shard.restOnA();
        shard.a.shows(true, 5_200, 100);
        shard.a.feedCatchesUp();

        shard.submit(new Terms(Side.SELL, Outcome.YES, 100_00, 3_000, GTC, 0));
        shard.b.reports(FILLED, 10, new Execution("b", 4_900, 10_00, 0));

        assertThat(shard.a.orders)
                .filteredOn(child -> child.side() == Side.SELL)
                .allMatch(child -> child.price() > 5_200);
        assertThat(shard.b.orders.get(0).sizeHundredths()).isEqualTo(10_00);
    }

    @Test
    void onlyAsManyStandingOrdersMoveAsTheNewSizeCanFill() {
        shard.restOnA();
        shard.restOnA();

        shard.b.asks(5_100, 100);
        shard.waitMillis(20);

        assertThat(shard.a.cancels).containsExactly(shard.a.orders.get(0));
    }

    @Test
    void aFillThatOnlyTheFeedShowsIsAskedAbout() {
        long order = shard.restOnA();
        shard.waitMillis(1_000);

        shard.a.shows(true, 5_200, 0);
        shard.waitMillis(100);
        shard.a.answers(FILLED, 100, fill("x", 100));

        assertThat(shard.order(order).status()).isEqualTo(Status.FILLED);
    }

    @Test
    void aCancelIsRepeatedUntilTheVenueConfirmsIt() {
        long order = shard.restOnA();

        shard.cancel(order);
        shard.waitMillis(200);
        shard.a.answers(WORKING, 0);
        assertThat(shard.order(order).status()).isEqualTo(Status.CANCELLING);
        shard.a.reports(CANCELLED, 0);

        assertThat(shard.a.cancels).hasSize(2);
        assertThat(shard.order(order).status()).isEqualTo(Status.CANCELLED);
    }

    @Test
    void anOrderExpiresOnTimeAndWhenItsContractCloses() {
        long dated = shard.submit(
                new Terms(Side.BUY, Outcome.YES, 100_00, 5_200, GTD, shard.time.wallMicros() + 12_000_000));
        shard.a.reports(WORKING, 0);
        shard.waitMillis(11_899);
        assertThat(shard.a.cancels).isEmpty();
        shard.waitMillis(1);
        shard.a.reports(CANCELLED, 0);
        shard.waitMillis(99);
        assertThat(shard.order(dated).isFinal()).isFalse();
        shard.waitMillis(1);
        long open = shard.restOnA();

        shard.market.feed("A").reset(0, Book.State.CLOSED);
        shard.market.feed("B").reset(0, Book.State.CLOSED);
        shard.a.reports(CANCELLED, 0);

        assertThat(shard.order(dated).status()).isEqualTo(Status.EXPIRED);
        assertThat(shard.order(open).status()).isEqualTo(Status.EXPIRED);
    }

    @Test
    void aVenueThatRejectsEverythingIsGivenUpOn() {
        shard.a.asks(5_000, 100);
        long order = shard.buy(IOC);

        for (int i = 0; i < 3; i++) {
            shard.a.reports(REJECTED, 0);
        }

        assertThat(shard.a.orders).hasSize(3);
        assertThat(shard.order(order).status()).isEqualTo(Status.CANCELLED);
    }

    @Test
    void aBrokenFeedTakesItsVenueOutOfThePlan() {
        shard.a.asks(5_000, 100);
        shard.b.asks(5_100, 100);

        shard.market.feed("A").broke();
        shard.buy(IOC);

        assertThat(shard.a.orders).isEmpty();
        assertThat(shard.b.orders).hasSize(1);
    }

    @Test
    void childrenWaitForTheVenuesMessageLimit() {
        TestShard slow = new TestShard(new VenueTerms("A", Finality.ORDERED, 100, 10, 0, Fees.FREE), Outcome.YES);
        slow.a.asks(5_000, 100_000);

        for (int i = 0; i < 12; i++) {
            slow.buy(IOC);
        }
        slow.waitMillis(1_000);

        assertThat(slow.a.orders.size() + slow.a.queries.size()).isBetween(10, 20);
        assertThat(slow.ledger.orders().openCount()).isEqualTo(12);
    }

    @Test
    void buyingNoTakesYesBidsAndTheAsksOfAVenueThatListsNo() {
        TestShard mixed = new TestShard(new VenueTerms("A", Finality.ORDERED, 100, 3_000, 0, Fees.FREE), Outcome.NO);
        mixed.a.asks(3_000, 60);
        mixed.b.shows(true, 6_900, 40);

        long order = mixed.submit(new Terms(Side.BUY, Outcome.NO, 100_00, 3_100, IOC, 0));
        mixed.a.reports(FILLED, 60, new Execution("a", 3_000, 60_00, 0));
        mixed.b.reports(FILLED, 40, new Execution("b", 6_900, 40_00, 0));

        assertThat(List.of(
                        mixed.a.child().symbol(),
                        mixed.a.child().side(),
                        mixed.b.child().side()))
                .containsExactly("C.A", Side.BUY, Side.SELL);
        assertThat(mixed.order(order).fills()).extracting(Fill::price).containsExactly(3_000, 3_100);
        assertThat(mixed.order(order).netYes()).isEqualTo(-100_00);
    }

    @Test
    void anUnansweredChildHoldsOnlyItsOwnSizeAndTheRestKeepsTrading() {
        TestShard twoVenues = new TestShard(Finality.NONE);
        twoVenues.a.asks(5_000, 40);
        twoVenues.b.asks(5_100, 60);
        twoVenues.buy(TimeInForce.IOC);

        twoVenues.b.asks(5_200, 1_000);
        twoVenues.b.reports(ChildState.CANCELLED, 0);

        assertThat(twoVenues.a.orders).extracting(VenueOrder::sizeHundredths).containsExactly(40_00L);
        assertThat(twoVenues.b.orders).extracting(VenueOrder::sizeHundredths).containsExactly(60_00L, 60_00L);
    }
}
