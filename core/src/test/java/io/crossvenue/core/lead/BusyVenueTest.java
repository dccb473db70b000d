package io.crossvenue.core.lead;

import static io.crossvenue.core.lead.TestOrders.terms;
import static io.crossvenue.core.order.Side.BUY;
import static io.crossvenue.core.order.TimeInForce.GTC;
import static io.crossvenue.core.order.TimeInForce.IOC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.crossvenue.core.Fees;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.PassedOver;
import io.crossvenue.core.order.Stop;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.core.plan.Quote;
import io.crossvenue.core.venue.VenueOrder;
import io.crossvenue.core.venue.VenueReport;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A offers 100 at 0.50 and is out of messages. B offers plenty at 0.70. */
class BusyVenueTest {
    private final TestShard shard =
            new TestShard(new VenueTerms("A", Finality.ORDERED, 100, 20, 0, Fees.FREE), Outcome.YES);

    @BeforeEach
    void spendTheMessages() {
        shard.a.asks(5_000, 100);
        shard.b.asks(7_000, 10_000);
        refuseForRate();
    }

    @Test
    void aLaterOrderGetsTheSizeThatAWaitingShareLeaves() {
        Terms terms = terms(BUY, 100, 6_000, TimeInForce.IOC);
        shard.submit(terms);
        shard.submit(terms);
        shard.waitMillis(20);

        shard.b.asks(4_900, 100);
        shard.waitMillis(10);
        shard.b.reports(ChildState.FILLED, 100, new Execution("x", 4_900, 100_00, 0));
        shard.b.asks(4_900, 0);
        shard.waitMillis(3_000);

        assertThat(shard.a.orders).extracting(VenueOrder::sizeHundredths).containsExactly(100_00L);
    }

    @ParameterizedTest
    @EnumSource(names = {"IOC", "GTC"})
    void aLaterOrderGetsTheSizeOfAWaitingShareThatIsCancelled(TimeInForce timeInForce) {
        long first = shard.submit(terms(BUY, 100, 6_000, timeInForce));
        long second = shard.submit(terms(BUY, 100, 6_000, IOC));
        stayBusyFor(200);

        shard.cancel(first);
        shard.waitMillis(2_000);

        assertThat(venuesOf(second)).containsExactly("A");
    }

    @Test
    void aLaterOrderEndsOnceTheWaitingShareHasTakenTheSizeAndAtOnceIfItIsPastItsLimit() {
        shard.submit(terms(BUY, 100, 6_000, IOC));
        long second = shard.submit(terms(BUY, 100, 6_000, IOC));
        long timid = shard.submit(terms(BUY, 100, 4_900, IOC));
        shard.waitMillis(10);
        assertThat(shard.order(timid).stop()).isEqualTo(Stop.NO_LIQUIDITY);

        while (shard.a.orders.isEmpty()) {
            assertThat(shard.order(second).stop()).isNull();
            shard.waitMillis(1);
        }
        shard.a.reports(ChildState.FILLED, 100, ScriptedVenue.fill("x", 100));
        shard.waitMillis(10);

        assertThat(shard.order(second).stop()).isEqualTo(Stop.NO_LIQUIDITY);
    }

    @ParameterizedTest
    @EnumSource(names = {"IOC", "GTC"})
    void onlyTheShareThatTheVenueShowsWaitsForIt(TimeInForce timeInForce) {
        Terms terms = terms(BUY, 150, 8_000, timeInForce);
        Quote quote = shard.leader.quote("T", "C", terms);
        long first = shard.submit(terms);
        long second = shard.submit(terms);
        assertThat(shard.a.orders).isEmpty();
        assertThat(shard.b.orders).extracting(VenueOrder::sizeHundredths).containsExactly(50_00L, 150_00L);

        shard.waitMillis(2_000);

        assertThat(quote.legs())
                .extracting(Quote.Leg::venue, Quote.Leg::size)
                .containsExactly(tuple("A", 100_00L), tuple("B", 50_00L));
        assertThat(venuesOf(first)).containsExactly("B", "A");
        assertThat(venuesOf(second)).containsExactly("B");
    }

    @Test
    void anOrderOfOneRoundGoesOnAndLikeItsQuoteSaysWhatItPassedOver() {
        Terms patient = terms(BUY, 100, 8_000, IOC);
        Terms terms = patient.with(patient.options().withWorkForMillis(0));

        Quote quote = shard.leader.quote("T", "C", terms);
        long order = shard.submit(terms);

        assertThat(venuesOf(order)).containsExactly("B");
        assertThat(quote.legs()).extracting(Quote.Leg::venue).containsExactly("B");
        assertThat(List.of(quote.arrival(), shard.order(order).arrival()))
                .allSatisfy(arrival -> assertThat(arrival.passedOver())
                        .containsExactly(new PassedOver("A", 5_000, 100_00, PassedOver.Why.NO_CONTACT)));
    }

    @Test
    void anOrderWhoseTimeRunsOutTakesWhatThereIsOrSaysWhyNot() {
        long dearer = shard.submit(terms(BUY, 50, 8_000, IOC));
        long unfilled = shard.submit(terms(BUY, 50, 6_000, IOC));
        stayBusyFor(4_400);
        assertThat(shard.b.orders).isEmpty();

        stayBusyFor(200);

        assertThat(venuesOf(dearer)).containsExactly("B");
        assertThat(shard.order(unfilled).stop()).isNull();

        stayBusyFor(320);

        assertThat(shard.order(unfilled).stop()).isEqualTo(Stop.VENUE_UNAVAILABLE);
    }

    @Test
    void noMoreOrdersWaitThanTheVenueHasMessagesForInTheirTime() {
        shard.a.asks(5_000, 10_000);
        Terms terms = terms(BUY, 10, 8_000, IOC);

        List<Long> orders =
                Stream.generate(() -> shard.submit(terms)).limit(200).toList();

        // 97% of 20 messages a second, for 4.5 s.
        assertThat(orders.subList(0, 88)).allMatch(order -> venuesOf(order).isEmpty());
        assertThat(shard.b.orders).hasSize(112);
        assertThat(shard.leader.quote("T", "C", terms).legs())
                .extracting(Quote.Leg::venue)
                .containsExactly("B");
        assertThat(venuesOf(shard.submit(terms(BUY, 10, 8_000, GTC)))).isEmpty();
    }

    @Test
    void aQueueThatStandsStillLosesItsNewestOrdersFirst() {
        shard.a.asks(5_000, 10_000);
        List<Long> orders = Stream.generate(() -> shard.submit(terms(BUY, 10, 8_000, IOC)))
                .limit(30)
                .toList();

        for (int waited = 0; waited < 3_500; waited += 20) {
            stayBusyFor(20);
            shard.b.answersEveryQuery();
        }

        assertThat(orders.subList(0, 20)).allMatch(order -> venuesOf(order).isEmpty());
        assertThat(orders.subList(20, 30)).allMatch(order -> venuesOf(order).equals(List.of("B")));
    }

    @Test
    void anOrderWithNowhereElseToGoWaitsBehindAnyQueue() {
        shard.a.asks(5_000, 10_000);
        Terms terms = terms(BUY, 10, 6_000, IOC);
        List<Long> ahead = Stream.generate(() -> shard.submit(terms)).limit(100).toList();
        long last = shard.submit(terms);

        ahead.forEach(shard::cancel);
        shard.waitMillis(2_000);

        assertThat(venuesOf(last)).containsExactly("A");
    }

    @Test
    void aVenueThatIsOnlyBusyIsNotCalledOutOfReach() {
        long order = shard.submit(TestOrders.on("A", terms(BUY, 50, 6_000, IOC)));

        stayBusyFor(4_920);

        assertThat(shard.order(order).stop()).isEqualTo(Stop.VENUE_UNAVAILABLE);
    }

    @Test
    void theRestOfAStandingOrderRestsWhileItsShareWaits() {
        shard.submit(terms(BUY, 150, 6_000, GTC));

        stayBusyFor(200);

        assertThat(shard.b.orders)
                .extracting(VenueOrder::sizeHundredths, VenueOrder::immediate)
                .containsExactly(tuple(50_00L, false));
    }

    @Test
    void aCancelledOrderLeavesItsShareToTheNext() {
        shard.cancel(shard.submit(terms(BUY, 100, 8_000, IOC)));

        long next = shard.submit(terms(BUY, 100, 8_000, IOC));
        shard.waitMillis(2_000);

        assertThat(venuesOf(next)).containsExactly("A");
    }

    @Test
    void anEqualPriceElsewhereIsNoReasonToWait() {
        shard.b.asks(5_000, 100);

        assertThat(venuesOf(shard.submit(terms(BUY, 100, 8_000, IOC)))).containsExactly("B");
    }

    @Test
    void theVenuesNextMessageGoesToTheOrderThatWaitsForItAndNotToOneThatHasJustCome() {
        shard.a.asks(5_100, 1_000);
        long older = shard.submit(terms(BUY, 100, 6_000, IOC));
        shard.time.advance(1_500, () -> {}); // The messages are back, and no order has been planned since.
        assertThat(shard.a.orders).isEmpty();

        shard.submit(terms(BUY, 800, 6_000, IOC));

        // The newer order's child would have traded the 100 at 0.50 on its way to 0.51.
        assertThat(shard.a.orders)
                .extracting(VenueOrder::sizeHundredths, VenueOrder::price)
                .containsExactly(tuple(100_00L, 5_000), tuple(800_00L, 5_100));
        assertThat(venuesOf(older)).containsExactly("A");
    }

    private void stayBusyFor(int millis) {
        for (int waited = 0; waited < millis; waited += 20) {
            refuseForRate();
            shard.waitMillis(20);
        }
    }

    private void refuseForRate() {
        shard.a.says(new VenueReport.Unclear(
                "none", shard.a.now(), VenueReport.About.CANCEL, VenueReport.Trouble.RATE_LIMIT));
    }

    private List<String> venuesOf(long order) {
        return shard.order(order).children().stream().map(Child::venue).toList();
    }
}
