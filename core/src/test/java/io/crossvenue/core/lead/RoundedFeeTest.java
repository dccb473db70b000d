package io.crossvenue.core.lead;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.Fees;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.money.Rounding;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.PassedOver;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.Stop;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.core.plan.Quote;
import io.crossvenue.core.venue.VenueOrder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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

    @Test
    void smallBitesFillAnOrderWhole() {
        long order = sellInBitesOfFour(128);
        for (int bite = 0; bite < 32; bite++) {
            shard.a.reports(ChildState.FILLED, 4, new Execution("x" + bite, 8_000, 4_00, 40_000));
        }

        assertThat(shard.order(order).status()).isEqualTo(Status.FILLED);
    }

    @Test
    void anOrderThatNeedsOver32SmallBitesPassesThatPriceOver() {
        long order = sellInBitesOfFour(129);

        assertThat(shard.a.orders).isEmpty();
        assertThat(shard.order(order).stop()).isEqualTo(Stop.LISTING_TERMS);
    }

    @Test
    @ExpectedToFail(value = "An order takes no small bites if it needs over 32", withExceptions = AssertionError.class)
    void anOrderThatNeedsOver32SmallBitesTakesThemToo() {
        sellInBitesOfFour(129);

        assertThat(shard.a.orders).extracting(VenueOrder::sizeHundredths).containsExactly(4_00L);
    }

    @Test
    void aQuoteOfThatOrderNamesThePriceAndTheCause() {
        shard.a.shows(true, 8_000, 444);

        Quote quote =
                shard.leader.quote("T", "C", new Terms(Side.SELL, Outcome.YES, 129_00, 7_887, TimeInForce.IOC, 0));

        assertThat(quote.arrival().passedOver())
                .containsExactly(new PassedOver("A", 8_000, 444_00, PassedOver.Why.TERMS));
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

    /** At 0.80 the fee is a cent each for a fill of up to 4. */
    private long sellInBitesOfFour(long size) {
        shard.a.shows(true, 8_000, 444);
        return shard.submit(new Terms(Side.SELL, Outcome.YES, Sizes.of(size), 7_887, TimeInForce.IOC, 0));
    }

    private void sell(long size) {
        shard.a.shows(true, 8_200, 444);
        shard.submit(new Terms(Side.SELL, Outcome.YES, Sizes.of(size), 8_097, TimeInForce.IOC, 0));
    }
}
