package io.crossvenue.core.lead;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.crossvenue.core.Fees;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.money.Rounding;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.core.venue.VenueOrder;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** At 0.82 the fee is a cent each for a fill of up to 19. For one of 20 it breaks a limit of 0.8097. */
class RoundedFeeTest {
    private final TestShard shard = new TestShard(
            new VenueTerms("A", Finality.ORDERED, 100, 3_000, 0, Fees.quadratic(69_500, Rounding.HALF_UP)),
            Outcome.YES);

    @Test
    void aSmallOrderTakesTheLevel() {
        sell(19);

        assertThat(shard.a.orders).extracting(VenueOrder::size).containsExactly(19L);
    }

    @Test
    void aLargerOneTakesWhatItSafelyCan() {
        sell(83);

        assertThat(shard.a.orders).extracting(VenueOrder::size).containsExactly(19L);
    }

    @Test
    @ExpectedToFail(
            value = "It would take a child for every few contracts",
            withExceptions = MultipleFailuresError.class)
    void soDoesOneThatCanTakeOnlyAFewAtATime() {
        // At 0.80 the fee is a cent each for a fill of up to 4.
        shard.a.shows(true, 8_000, 444);
        shard.submit(new Terms(Side.SELL, Outcome.YES, 83, 7_887, TimeInForce.IOC, 0));

        assertSoftly(promise ->
                promise.assertThat(shard.a.orders).extracting(VenueOrder::size).containsExactly(4L));
    }

    private void sell(long size) {
        shard.a.shows(true, 8_200, 444);
        shard.submit(new Terms(Side.SELL, Outcome.YES, size, 8_097, TimeInForce.IOC, 0));
    }
}
