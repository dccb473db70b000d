package io.crossvenue.core.lead;

import static io.crossvenue.core.lead.TestOrders.on;
import static io.crossvenue.core.lead.TestOrders.terms;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.PassedOver;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.core.plan.Quote;
import io.crossvenue.core.venue.VenueReport;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A offers 100 at 0.50, and B offers 100 at 0.52 and plenty at 0.55. */
class PayForSpeedTest {
    private final TestShard shard = new TestShard(Finality.ORDERED);

    private enum Delay {
        SESSION_DROPPED,
        SIZE_IN_DOUBT,
        SLOW_VENUE,
        COLLEAGUE_ON_A_FAR_VENUE
    }

    @BeforeEach
    void offer() {
        shard.a.asks(5_000, 100);
        shard.b.asks(5_200, 100);
        shard.b.asks(5_500, 10_000);
    }

    @ParameterizedTest
    @EnumSource
    void anOrderPaysUpToItsPriceToAvoidADelayAndSaysWhatItPaid(Delay delay) {
        delayA(delay);
        Quote quote = shard.leader.quote("T", "C", buy(100, 200));

        long order = shard.submit(buy(100, 200));
        shard.b.reports(ChildState.FILLED, 100, new Execution("x", 5_200, 100_00, 0));

        assertThat(childrenOf(order)).containsExactly("B 100 5200");
        assertThat(shard.order(order).children())
                .extracting(Child::paidForSpeedMicros)
                .containsExactly(2_000_000L);
        assertThat(quote.paidForSpeedMicros()).isEqualTo(2_000_000);
        assertThat(quote.legs()).extracting(Quote.Leg::venue).containsExactly("B");
        assertThat(shard.order(order).arrival().passedOver())
                .isEqualTo(quote.arrival().passedOver())
                .contains(new PassedOver("A", 5_000, 100_00, PassedOver.Why.TOO_SLOW));
    }

    @ParameterizedTest
    @CsvSource({
        "SESSION_DROPPED, VENUE_BUSY",
        "SIZE_IN_DOUBT, IN_DOUBT",
        "SLOW_VENUE,",
        "COLLEAGUE_ON_A_FAR_VENUE, STEPPING_ASIDE"
    })
    void itPaysNoMoreThanThatAndSaysWhatItWaitsFor(Delay delay, PassedOver.Why why) {
        delayA(delay);
        Quote quote = shard.leader.quote("T", "C", buy(100, 199));

        long order = shard.submit(buy(100, 199));

        assertThat(shard.b.orders).isEmpty();
        assertThat(quote.paidForSpeedMicros()).isZero();
        assertThat(shard.order(order).arrival().waits())
                .isEqualTo(quote.arrival().waits())
                .isEqualTo(why == null ? List.of() : List.of(new PassedOver("A", 5_000, 100_00, why)));
    }

    @Test
    void itPaysNothingWhenTheBestPriceIsNearEnough() {
        answerOnAIn(20);

        assertThat(childrenOf(shard.submit(buy(100, 10_000)))).containsExactly("A 100 5000");
    }

    @ParameterizedTest
    @CsvSource({
        // B's logon, its last child's trip, and how long ago that was
        "400, 400, 0, A",
        "400, 400, 12000, A",
        "2, 400, 12000, A",
        "400, , , A",
        "40, , , A",
        "2, , , B",
        "400, 2, 12000, B"
    })
    void itPaysOnlyForAVenueThatIsKnownToBeQuicker(long logonMillis, Long tripMillis, Long agoMillis, String chosen) {
        shard.b.logonMillis = logonMillis;
        if (tripMillis != null) {
            shard.submit(on("B", terms(Side.BUY, 1, 5_200, TimeInForce.IOC)));
            shard.waitMillis(tripMillis);
            shard.b.reports(ChildState.FILLED, 1, ScriptedVenue.fill("b", 1));
            shard.waitMillis(agoMillis);
            shard.b.feedCatchesUp();
        }
        shard.b.drop();
        shard.b.logOn();
        answerOnAIn(60);

        assertThat(shard.order(shard.submit(buy(100, 200))).children())
                .extracting(Child::venue)
                .containsExactly(chosen);
    }

    @Test
    void oneSlowTripIsPaidForOnlyUntilTheVenueHasAnsweredAQueryQuickly() {
        answerOnAIn(60);
        assertThat(childrenOf(shard.submit(buy(10, 200)))).containsExactly("B 10 5200");
        shard.b.reports(ChildState.FILLED, 10, new Execution("x", 5_200, 10_00, 0));

        for (int ms = 0; ms < 2_000; ms++) {
            shard.waitMillis(1);
            shard.a.answersEveryQuery();
        }

        assertThat(childrenOf(shard.submit(buy(10, 200)))).containsExactly("A 10 5000");
    }

    @Test
    void aLogonOfSeveralTripsDoesNotMakeAVenueSlow() {
        shard.a.logonMillis = 80;
        shard.a.drop();
        shard.a.logOn();

        assertThat(childrenOf(shard.submit(buy(100, 200)))).containsExactly("A 100 5000");
    }

    @Test
    void thePriceBoundsEachContractAndNotTheirAverage() {
        shard.a.asks(5_100, 100);
        shard.a.drop();

        long order = shard.submit(buy(200, 400));
        assertThat(childrenOf(order)).containsExactly("B 100 5200");
        shard.a.logOn();
        shard.waitMillis(5);

        assertThat(childrenOf(order)).containsExactly("B 100 5200", "A 100 5000");
        assertThat(shard.order(order).children().get(0).intent().paidForSpeedMicros())
                .isEqualTo(1_000_000);
    }

    @Test
    void itStillWaitsForWhatNoOtherVenueHasWithinItsLimit() {
        shard.a.drop();
        Terms terms = terms(Side.BUY, 150, 5_200, TimeInForce.IOC);

        long order = shard.submit(terms.with(terms.options().withPayForSpeed(10_000)));
        shard.a.logOn();
        shard.waitMillis(5);

        assertThat(childrenOf(order)).containsExactly("B 100 5200", "A 50 5000");
    }

    @ParameterizedTest
    @CsvSource({"100, 1", "99, 0"})
    void aSellerAcceptsLess(int price, int children) {
        shard.a.shows(true, 4_800, 100);
        shard.b.shows(true, 4_700, 100);
        shard.a.drop();
        Terms terms = terms(Side.SELL, 100, 4_000, TimeInForce.IOC);

        shard.submit(terms.with(terms.options().withPayForSpeed(price)));

        assertThat(shard.b.orders).hasSize(children);
    }

    @Test
    void aTradersDefaultAppliesUnlessTheOrderGivesItsOwn() {
        shard.change(new DeskChange.PutTraders(
                List.of(shard.ledger.desk().trader("T").withPayForSpeed(200))));
        shard.a.drop();

        assertThat(childrenOf(shard.submit(terms(Side.BUY, 50, 6_000, TimeInForce.IOC))))
                .containsExactly("B 50 5200");
        assertThat(childrenOf(shard.submit(buy(50, 0)))).isEmpty();
    }

    @Test
    void aNewLeaderGoesOnPaying() {
        long order = shard.submit(buy(100, 200));
        shard.newLeader();
        shard.waitMillis(5);
        shard.a.answers(ChildState.REJECTED, 0);
        shard.a.says(new VenueReport.Found(
                shard.a.child().childId(),
                shard.a.now(),
                0,
                shard.a.now(),
                ChildState.REJECTED,
                0,
                List.of(),
                VenueReport.Trouble.RATE_LIMIT,
                ""));

        assertThat(childrenOf(order)).containsExactly("A 100 5000", "A 100 5000", "B 100 5200");
    }

    @Test
    void anExplanationHasTheFirstRoundsWaitsAndWhatEveryRoundPaid() {
        shard.a.drop();
        shard.b.drop();
        long order = shard.submit(buy(100, 200));

        shard.b.logOn();
        shard.waitMillis(5);
        shard.b.reports(ChildState.FILLED, 100, new Execution("x", 5_200, 100_00, 0));

        assertThat(shard.order(order).children())
                .extracting(Child::venue, Child::paidForSpeedMicros)
                .containsExactly(tuple("B", 2_000_000L));
        assertThat(shard.order(order).arrival().waits())
                .containsExactly(new PassedOver("A", 5_000, 100_00, PassedOver.Why.VENUE_BUSY));
    }

    private void delayA(Delay delay) {
        switch (delay) {
            case SESSION_DROPPED -> shard.a.drop();
            case SIZE_IN_DOUBT -> {
                shard.a.asks(5_000, 200);
                shard.buy(TimeInForce.IOC);
                shard.a.asks(5_000, 100);
                shard.waitMillis(1);
                shard.a.feedCatchesUp();
            }
            case SLOW_VENUE -> answerOnAIn(30);
            case COLLEAGUE_ON_A_FAR_VENUE -> {
                answerOnAIn(20);
                shard.submit(on("A", terms(Side.SELL, 1, 4_900, TimeInForce.GTC)));
                shard.waitMillis(20);
                shard.a.reports(ChildState.WORKING, 0);
            }
        }
    }

    private void answerOnAIn(long millis) {
        shard.submit(terms(Side.BUY, 1, 5_000, TimeInForce.IOC));
        shard.waitMillis(millis);
        shard.a.reports(ChildState.FILLED, 1, ScriptedVenue.fill("first", 1));
        shard.a.feedCatchesUp();
    }

    private static Terms buy(long size, int payForSpeed) {
        Terms terms = terms(Side.BUY, size, 6_000, TimeInForce.IOC);
        return terms.with(terms.options().withPayForSpeed(payForSpeed));
    }

    private List<String> childrenOf(long order) {
        return shard.order(order).children().stream()
                .map(child -> child.venue() + " " + child.intent().size() / 100 + " "
                        + child.intent().price())
                .toList();
    }
}
