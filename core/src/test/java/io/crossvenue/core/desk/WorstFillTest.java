package io.crossvenue.core.desk;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.Fees;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.money.FeeSchedule;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Listing;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import java.util.Random;
import org.junit.jupiter.api.Test;

class WorstFillTest {
    private static final VenueTerms FINE_TICKS = new VenueTerms("A", Finality.ORDERED, 10, 100, 0, Fees.KALSHI);

    /** One contract pays a cent at 0.8274, and two cents at 0.8273. */
    @Test
    void aBetterPriceThatRoundsWorseKeepsAChildOut() {
        assertThat(buyingAt(8_472).sizeAt(8_280, false, 100_00)).isZero();
        assertThat(buyingAt(8_473).sizeAt(8_280, false, 100_00)).isEqualTo(100_00);
    }

    @Test
    void aChildIsAdmittedExactlyAsFarAsEveryFillAtEveryBetterPriceKeepsTheLimit() {
        for (int seed = 0; seed < 3_000; seed++) {
            Random random = new Random(seed);
            FeeSchedule fee = Fees.random(random);
            int tick = Fees.any(random, new Integer[] {10, 100});
            Side side = Fees.any(random, Side.values());
            int price = tick * (1 + random.nextInt(Dollars.ONE / tick - 1));
            int limit = Math.max(0, Math.min(Dollars.ONE, price + (int) side.cost(random.nextInt(300))));
            ListingRules rules =
                    ListingRules.of(new VenueTerms("A", Finality.ORDERED, tick, 100, 0, fee), ListingTerms.NONE, 0);
            Listing listing = new Listing("A", "C", Outcome.YES);
            Terms terms = new Terms(side, Outcome.YES, 20_00, limit, TimeInForce.IOC, 0);

            assertThat(new WorstFill(rules, listing, terms).sizeAt(price, false, 20_00))
                    .as("seed %d", seed)
                    .isEqualTo(safeSize(fee, terms, price, 1));
            assertThat(WorstFill.onTicks(rules, listing, terms).sizeAt(price, false, 20_00))
                    .as("seed %d", seed)
                    .isEqualTo(safeSize(fee, terms, price, tick));
        }
    }

    /** No fee here reaches 8 cents. */
    private static long safeSize(FeeSchedule fee, Terms terms, int price, int step) {
        Side side = terms.side();
        for (long size = 1; Sizes.of(size) <= terms.size(); size++) {
            for (int at = price;
                    at > 0 && at < Dollars.ONE && Math.abs(at - price) < 800;
                    at -= (int) side.cost(step)) {
                if (terms.surplusMicros(at, Sizes.of(size), fee.feeMicros(fee.taker(), at, Sizes.of(size))) < 0) {
                    return Sizes.of(size - 1);
                }
            }
        }
        return terms.size();
    }

    private static WorstFill buyingAt(int limit) {
        Terms terms = new Terms(Side.BUY, Outcome.YES, 100_00, limit, TimeInForce.IOC, 0);
        return new WorstFill(
                ListingRules.of(FINE_TICKS, ListingTerms.NONE, 0), new Listing("A", "C", Outcome.YES), terms);
    }
}
