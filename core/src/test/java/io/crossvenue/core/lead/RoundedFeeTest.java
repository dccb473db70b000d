package io.crossvenue.core.lead;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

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
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** At 0.82 the fee is a cent each for a fill of up to 19. For one of 20 it breaks a limit of 0.8097. */
@Tag("slow")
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
    void smallBitesFillAnOrderOfAnySizeWhole(TimeInForce timeInForce, int limit) {
        for (long size : new long[] {4, 128, 129, 132, 444}) {
            shard.a.shows(true, 8_000, 10_000);
            long order = shard.submit(TestOrders.terms(Side.SELL, size, limit, timeInForce));

            fillEveryBite();

            assertThat(shard.order(order).filled()).isEqualTo(Sizes.of(size));
        }
    }

    @Test
    void aRestingChildComesBackForThemHoweverManyItNeeds() {
        long order = shard.submit(TestOrders.on("A", TestOrders.terms(Side.SELL, 444, 7_887, TimeInForce.GTC)));
        shard.a.reports(ChildState.WORKING, 0);
        shard.a.shows(true, 8_000, 444);

        shard.waitMillis(5);
        confirmTheCancel();
        fillEveryBite();

        assertThat(shard.order(order).status()).isEqualTo(Status.FILLED);
    }

    @Test
    void aStandingOrderRestsBetweenLongRunsOfThem() {
        shard.change(new DeskChange.SetLimits("", new Limits(0, 0, 0, 0, 2_000, 0)));
        shard.a.shows(true, 8_000, 10_000);
        long order = shard.submit(TestOrders.on("A", TestOrders.terms(Side.SELL, 1_400, 7_887, TimeInForce.GTC)));

        fillEveryBite();
        assertThat(shard.order(order).filled()).isEqualTo(1_000_00);
        shard.a.reports(ChildState.WORKING, 0);
        shard.a.feedCatchesUp();
        shard.waitMillis(5_500);
        confirmTheCancel();
        fillEveryBite();

        assertThat(shard.order(order).status()).isEqualTo(Status.FILLED);
    }

    @ParameterizedTest
    @CsvSource({"GTC, 40, 128", "IOC, 40, 128", "GTC, 98, 196", "IOC, 98, 196", "GTC, 102, 200", "IOC, 102, 200"})
    void theyStopShortOfACapOnChildren(TimeInForce timeInForce, int cap, long filled) {
        shard.change(new DeskChange.SetLimits("", new Limits(0, 0, 0, 0, 2_000, cap)));
        shard.a.shows(true, 8_000, 10_000);
        long order = shard.submit(TestOrders.on("A", TestOrders.terms(Side.SELL, 200, 7_887, timeInForce)));

        fillEveryBite();

        assertThat(shard.order(order).filled()).isEqualTo(Sizes.of(filled));
        assertThat(shard.order(order).atChildCap()).isFalse();
    }

    @Test
    void aColleaguesLongRunOfThemHoldsNoOtherOrderBack() {
        shard.change(new DeskChange.SetLimits("", new Limits(0, 0, 0, 0, 2_000, 0)));
        shard.a.shows(true, 8_000, 10_000);
        shard.submit(TestOrders.on("A", TestOrders.terms(Side.SELL, 1_400, 7_887, TimeInForce.GTC)));
        fillEveryBite();

        long order = shard.submit(TestOrders.on("A", TestOrders.terms(Side.SELL, 132, 7_887, TimeInForce.GTC)));
        fillEveryBite();

        assertSoftly(promise -> promise.assertThat(shard.order(order).filled()).isEqualTo(132_00));
    }

    @Test
    void underACapOnChildrenALargerOrderFillsNoLess() {
        shard.change(new DeskChange.SetLimits("", new Limits(0, 0, 0, 0, 2_000, 100)));
        shard.a.shows(true, 8_000, 10_000);
        long order = shard.submit(TestOrders.on("A", TestOrders.terms(Side.SELL, 2_400, 7_887, TimeInForce.GTC)));

        fillEveryBite();

        assertSoftly(promise -> {
            promise.assertThat(shard.order(order).filled()).isEqualTo(200_00);
            promise.assertThat(shard.a.child().sizeHundredths()).isEqualTo(2_200_00);
        });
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
    @CsvSource({"250, 1", "249, 0"})
    void aRestingChildComesBackIfAllTheBitesAreWorthItsPlace(long shown, int cancels) {
        shard.submit(TestOrders.on("A", new Terms(Side.SELL, Outcome.YES, 5_000_00, 8_097, TimeInForce.GTC, 0)));
        shard.a.reports(ChildState.WORKING, 0);

        shard.a.shows(true, 8_200, shown);
        shard.waitMillis(5);

        assertThat(shard.a.cancels).hasSize(cancels);
    }

    @ParameterizedTest
    @CsvSource({"GTC, 10, false", "IOC, 40, false", "GTC, 100, false", "GTC, 0, true"})
    void noOrderFillsLessThanASmallerOne(TimeInForce timeInForce, int cap, boolean afterALongRun) {
        List<Long> filled = new ArrayList<>();
        for (int size = 29; size <= 225; size += 4) {
            filled.add(new RoundedFeeTest().filledOf(size - 1, timeInForce, cap, afterALongRun));
            filled.add(new RoundedFeeTest().filledOf(size, timeInForce, cap, afterALongRun));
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
        assertThat(shard.order(tight.get(0)).filled()).isGreaterThan(40_00);
    }

    private long filledOf(long size, TimeInForce timeInForce, int cap, boolean afterALongRun) {
        shard.change(new DeskChange.SetLimits("", new Limits(0, 0, 0, 0, 2_000, cap)));
        shard.a.shows(true, 8_000, 10_000);
        if (afterALongRun) {
            shard.submit(TestOrders.on("A", TestOrders.terms(Side.SELL, 1_400, 7_887, TimeInForce.GTC)));
            fillEveryBite();
        }
        long order = shard.submit(TestOrders.on("A", TestOrders.terms(Side.SELL, size, 7_887, timeInForce)));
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
            assertThat(size).isLessThanOrEqualTo(4_00);
            shard.a.reports(ChildState.FILLED, Sizes.whole(size), new Execution(last, 8_000, size, 100 * size));
        }
    }

    private void confirmTheCancel() {
        assertThat(shard.a.cancels).contains(shard.a.child());
        shard.a.reports(ChildState.CANCELLED, 0);
    }

    private void sell(long size) {
        shard.a.shows(true, 8_200, 444);
        shard.submit(new Terms(Side.SELL, Outcome.YES, Sizes.of(size), 8_097, TimeInForce.IOC, 0));
    }
}
