package io.crossvenue.core.lead;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.Fees;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.money.Rounding;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.PassedOver;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.core.plan.Quote;
import io.crossvenue.core.venue.VenueOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** At 0.82 the fee is a cent each for a fill of up to 19. For one of 20 it breaks a limit of 0.8097. */
class RoundedFeeTest {
    private final TestShard shard = new TestShard(
            new VenueTerms("A", Finality.ORDERED, 100, 3_000, 0, Fees.quadratic(69_500, Rounding.HALF_UP)),
            Outcome.YES);

    @Test
    void aSmallOrderTakesTheLevel() {
        sell(19);

        assertThat(shard.a.orders).extracting(VenueOrder::sizeHundredths).containsExactly(19_00L);
    }

    @Test
    void aLargerOneTakesWhatItSafelyCan() {
        sell(83);

        assertThat(shard.a.orders).extracting(VenueOrder::sizeHundredths).containsExactly(19_00L);
    }

    @ParameterizedTest
    @CsvSource({"IOC, 7887", "GTC, 7887", "IOC, 7900", "GTC, 7900"})
    void anOrderOfAnySizeSendsOneCrumb(TimeInForce timeInForce, int limit) {
        for (long size : new long[] {4, 5, 8, 128, 129, 444}) {
            shard.a.shows(true, 8_000, 10_000);
            long order = shard.submit(TestOrders.terms(Side.SELL, size, limit, timeInForce));

            fillEveryBite();

            assertThat(takers(order)).containsExactly(4_00L);
            assertThat(shard.order(order).filled()).isEqualTo(4_00);
        }
    }

    @ParameterizedTest
    @CsvSource({"IOC", "GTC"})
    void aLevelGetsEightLargerBites(TimeInForce timeInForce) {
        shard.a.shows(true, 8_200, 160);
        long order = shard.submit(TestOrders.on("A", TestOrders.terms(Side.SELL, 20_000, 8_097, timeInForce)));

        fillEveryBite();

        assertThat(takers(order)).hasSize(8).containsOnly(19_00L);
    }

    @Test
    void afterItsCrumbAnOrderStillTakesABetterLevelWhole() {
        shard.a.shows(true, 8_000, 10_000);
        long order = shard.submit(TestOrders.on("A", TestOrders.terms(Side.SELL, 444, 7_887, TimeInForce.IOC)));

        shard.a.shows(true, 8_300, 10_000);
        shard.a.reports(ChildState.FILLED, 4, new Execution("E1", 8_000, 4_00, 40_000));

        assertThat(takers(order)).containsExactly(4_00L, 440_00L);
    }

    @Test
    void aRejectedCrumbIsSentAgain() {
        shard.a.shows(true, 8_000, 10_000);
        long order = shard.submit(TestOrders.on("A", TestOrders.terms(Side.SELL, 444, 7_887, TimeInForce.IOC)));

        shard.a.reports(ChildState.REJECTED, 0);
        shard.waitMillis(20);
        fillEveryBite();

        assertThat(takers(order)).containsExactly(4_00L, 4_00L);
        assertThat(shard.order(order).filled()).isEqualTo(4_00);
    }

    @Test
    void aStandingOrderRestsAfterItsCrumbAndStaysThere() {
        shard.a.shows(true, 8_000, 10_000);
        long order = shard.submit(TestOrders.on("A", TestOrders.terms(Side.SELL, 20, 7_887, TimeInForce.GTC)));

        fillEveryBite();
        shard.a.reports(ChildState.WORKING, 0);
        shard.a.feedCatchesUp();
        shard.a.shows(true, 8_000, 9_000);
        shard.waitMillis(5_500);

        assertThat(takers(order)).containsExactly(4_00L);
        assertThat(shard.a.child().sizeHundredths()).isEqualTo(16_00);
        assertThat(shard.a.cancels).isEmpty();
    }

    @Test
    void aQuoteOfSuchAnOrderShowsOneBiteAndNamesThePriceAndTheCause() {
        shard.a.shows(true, 8_000, 444);

        Quote quote =
                shard.leader.quote("T", "C", new Terms(Side.SELL, Outcome.YES, 129_00, 7_887, TimeInForce.IOC, 0));

        assertThat(quote.arrival().passedOver())
                .containsExactly(new PassedOver("A", 8_000, 440_00, PassedOver.Why.TERMS));
    }

    @Test
    void aQuoteSaysWhatKeepsItFromTheRestOfTheLevel() {
        shard.a.shows(true, 8_200, 444);

        Quote quote = shard.leader.quote("T", "C", new Terms(Side.SELL, Outcome.YES, 83_00, 8_098, TimeInForce.IOC, 0));

        assertThat(quote.arrival().passedOver())
                .containsExactly(new PassedOver("A", 8_200, 425_00, PassedOver.Why.TERMS));
    }

    @ParameterizedTest
    @CsvSource({"380, 1", "381, 0"})
    void aRestingChildComesBackIfABiteIsWorthItsPlace(long size, int cancels) {
        shard.submit(TestOrders.on("A", new Terms(Side.SELL, Outcome.YES, Sizes.of(size), 8_097, TimeInForce.GTC, 0)));
        shard.a.reports(ChildState.WORKING, 0);

        shard.a.shows(true, 8_200, 10_000);
        shard.waitMillis(5);

        assertThat(shard.a.cancels).hasSize(cancels);
    }

    @ParameterizedTest
    @CsvSource({
        "GTC, 10, 8000, 7887", "IOC, 40, 8000, 7887", "GTC, 0, 8000, 7887",
        "GTC, 5, 8200, 8097", "IOC, 40, 8200, 8097", "GTC, 0, 8200, 8097"
    })
    void noOrderFillsLessThanASmallerOne(TimeInForce timeInForce, int cap, int bid, int limit) {
        List<Long> filled = new ArrayList<>();
        for (int size = 1; size <= 180; size++) {
            filled.add(new RoundedFeeTest().filledOf(TestOrders.terms(Side.SELL, size, limit, timeInForce), cap, bid));
        }

        assertThat(filled).isSorted().doesNotContain(0L);
    }

    /** At 0.20 too, the fee is a cent each for a fill of up to 4. */
    @ParameterizedTest
    @CsvSource({"IOC", "GTC"})
    void theyLeaveAVenuesMessagesToOtherOrders(TimeInForce timeInForce) {
        shard.change(new DeskChange.SetLimits("", new Limits(0, 0, 0, 0, 2_000, 0)));
        shard.change(new DeskChange.PutVenues(
                List.of(new VenueTerms("A", Finality.ORDERED, 100, 27, 0, Fees.quadratic(69_500, Rounding.HALF_UP)))));
        ModelVenue a = new ModelVenue(shard.a, shard, new Random(1), 10_000);
        a.asks.put(2_000, 100_000L);
        List<Long> tight = new ArrayList<>();
        List<Long> plain = new ArrayList<>();

        for (int ms = 0; ms < 3_000; ms++) {
            for (int i = 0; ms == 100 && i < 4; i++) {
                tight.add(shard.submit(TestOrders.on("A", TestOrders.terms(Side.BUY, 5_000, 2_113, timeInForce))));
            }
            if (ms >= 1_000 && ms % 250 == 0) {
                plain.add(shard.submit(TestOrders.terms(Side.BUY, 100, 2_500, TimeInForce.IOC)));
            }
            a.tick();
            shard.waitMillis(1);
        }

        assertThat(plain).map(order -> shard.order(order).status()).containsOnly(Status.FILLED);
        assertThat(shard.order(tight.get(0)).filled()).isEqualTo(4_00);
    }

    private List<Long> takers(long order) {
        return shard.order(order).children().stream()
                .filter(child -> !child.intent().resting())
                .map(child -> child.intent().size())
                .toList();
    }

    private long filledOf(Terms terms, int cap, int bid) {
        shard.change(new DeskChange.SetLimits("", new Limits(0, 0, 0, 0, 2_000, cap)));
        shard.a.shows(true, bid, 10_000);
        long order = shard.submit(TestOrders.on("A", terms));
        fillEveryBite();
        return shard.order(order).filled();
    }

    /** At 0.80 the fee is a cent each for a fill of up to 4. */
    private void fillEveryBite() {
        String last = "";
        while (!shard.a.orders.isEmpty()
                && shard.a.child().immediate()
                && !shard.a.child().childId().equals(last)) {
            last = shard.a.child().childId();
            long size = shard.a.child().sizeHundredths();
            int price = shard.a.child().price();
            assertThat(size).isLessThanOrEqualTo(price == 8_000 ? 4_00 : 19_00);
            shard.a.reports(ChildState.FILLED, Sizes.whole(size), new Execution(last, price, size, 100 * size));
        }
    }

    private void sell(long size) {
        shard.a.shows(true, 8_200, 444);
        shard.submit(new Terms(Side.SELL, Outcome.YES, Sizes.of(size), 8_097, TimeInForce.IOC, 0));
    }
}
