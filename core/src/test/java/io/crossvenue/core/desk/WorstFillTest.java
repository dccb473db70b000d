package io.crossvenue.core.desk;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.Fees;
import io.crossvenue.core.order.Listing;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import org.junit.jupiter.api.Test;

class WorstFillTest {
    private static final VenueTerms FINE_TICKS = new VenueTerms("A", Finality.ORDERED, 10, 100, 0, Fees.KALSHI);

    /** One contract pays a cent at 0.828, and two cents at 0.827. */
    @Test
    void aBetterPriceThatRoundsWorseKeepsAChildOut() {
        assertThat(buyingAt(8_460).sizeAt(8_280, false, 100)).isZero();
        assertThat(buyingAt(8_470).sizeAt(8_280, false, 100)).isEqualTo(100);
    }

    private static WorstFill buyingAt(int limit) {
        Terms terms = new Terms(Side.BUY, Outcome.YES, 100, limit, TimeInForce.IOC, 0);
        return new WorstFill(
                ListingRules.of(FINE_TICKS, ListingTerms.NONE, 0), new Listing("A", "C", Outcome.YES), terms);
    }
}
