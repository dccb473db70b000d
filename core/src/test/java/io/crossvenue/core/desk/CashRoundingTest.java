package io.crossvenue.core.desk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.core.Fees;
import io.crossvenue.core.money.FeeRates;
import io.crossvenue.core.money.FeeSchedule;
import io.crossvenue.core.money.Rounding;
import io.crossvenue.core.order.Listing;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** The referee follows Kalshi's published steps: round the fee up to a millionth, and then the balance's change down. */
class CashRoundingTest {
    private static final FeeRates SEVEN_PERCENT = new FeeRates(70_000, 0, 0);

    @Test
    void aChildIsAdmittedIfAndOnlyIfEveryPieceAtEveryBetterPriceKeepsTheLimit() {
        int admitted = 0;
        for (int seed = 0; seed < 400; seed++) {
            Random random = new Random(seed);
            long step = Fees.any(random, new Long[] {1L, 1L, 10L, 100L});
            FeeSchedule fee = schedule(step == 1 ? 100 : Fees.any(random, new Long[] {100L, 1_000L}));
            Side side = Fees.any(random, Side.values());
            int price = 10 * (30 + random.nextInt(940));
            int limit = price + (int) side.cost(random.nextInt(280));
            Terms terms = new Terms(side, Outcome.YES, 30 * step, limit, TimeInForce.IOC, 0);
            boolean safe = true;
            for (long piece = step; piece <= terms.size(); piece += step) {
                for (int better = 0; better < 120; better++) {
                    int at = price - (int) side.cost(better);
                    safe &= terms.surplusMicros(at, piece, charged(fee, side, at, piece)) >= 0;
                }
            }
            ListingRules rules = ListingRules.of(venue(fee).withSizeStep(step), ListingTerms.NONE, 0);

            assertThat(new WorstFill(rules, new Listing("A", "C", Outcome.YES), terms)
                            .sizeAt(price, false, terms.size()))
                    .as("seed %d", seed)
                    .isEqualTo(safe ? terms.size() : 0);
            assertThat(fee.feeMicros(fee.taker(), price, 7 * step))
                    .isEqualTo(Math.max(
                            charged(fee, Side.BUY, price, 7 * step), charged(fee, Side.SELL, price, 7 * step)));
            admitted += safe ? 1 : 0;
        }
        assertThat(admitted).isBetween(100, 300);
    }

    @Test
    void aBuyOfOneAtFiveAndAHalfCentsThroughABrokerPaysHalfACent() {
        assertThat(schedule(10_000).feeMicros(SEVEN_PERCENT, 550, 1_00)).isEqualTo(5_000);
    }

    @Test
    void hundredthsThatAreRoundedToACentAreRefused() {
        assertThatThrownBy(() -> venue(schedule(10_000)).withSizeStep(1).checkedAsNew())
                .hasMessageContaining("would round a fill of 0.01 contracts by up to $0.01");
    }

    private static FeeSchedule schedule(long roundToMicros) {
        return new FeeSchedule(SEVEN_PERCENT, FeeRates.FREE, roundToMicros, Rounding.CASH);
    }

    private static VenueTerms venue(FeeSchedule fee) {
        return new VenueTerms("A", Finality.NONE, 10, 100, 0, fee);
    }

    private static long charged(FeeSchedule fee, Side side, int price, long size) {
        long tradeFee = -Math.floorDiv(-7L * price * (10_000 - price) * size, 1_000_000);
        long revenue = -side.cost(price) * size;
        return revenue - Math.floorDiv(revenue - tradeFee, fee.roundToMicros()) * fee.roundToMicros();
    }
}
