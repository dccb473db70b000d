package io.crossvenue.core.money;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.core.Fees;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Terms;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Sizes as text, and money at any size against decimal arithmetic, which cannot overflow. */
class SizesTest {
    /** The most that the router books from a venue's report. */
    private static final long REPORTED_MAX = 1_000 * Terms.SIZE_MAX;

    private static final long[] RATES = {-1_000_000, -999_999, 0, 1, 70_001, 999_999, 1_000_000};

    @ParameterizedTest
    @CsvSource({"0,0", "1,0.01", "50,0.5", "100,1", "1250,12.5", "1205,12.05", "-5,-0.05", "1000000000,10000000"})
    void aSizeIsWrittenWithNoMoreDecimalsThanItNeeds(long hundredths, String text) {
        assertThat(Sizes.text(hundredths)).isEqualTo(text);
        assertThat(Sizes.decimal(hundredths)).hasToString(text);
        assertThat(Sizes.parse("size", new BigDecimal(text))).isEqualTo(hundredths);
    }

    @Test
    void nothingIsLostOrWrappedOnTheWayInOrOut() {
        assertThatThrownBy(() -> Sizes.parse("size", new BigDecimal("0.001")))
                .hasMessage("size may have at most 2 decimals");
        assertThatThrownBy(() -> Sizes.parse("size", new BigDecimal("1e999999999")))
                .hasMessage("size is too large");
        assertThatThrownBy(() -> Sizes.whole(150)).hasMessageContaining("1.5");
        assertThatThrownBy(() -> Sizes.of(Long.MAX_VALUE)).isInstanceOf(ArithmeticException.class);
        assertThat(Sizes.ofAny(Long.MAX_VALUE)).isGreaterThan(REPORTED_MAX);
        assertThat(Sizes.ofAny(Long.MIN_VALUE)).isLessThan(-REPORTED_MAX);
    }

    @Property(seed = "1", tries = 20_000)
    void theFeeOfAnyFillIsExactAtAnyAllowedRates(
            @ForAll long seed,
            @ForAll @IntRange(min = 1, max = 9_999) int price,
            @ForAll @LongRange(min = 1, max = REPORTED_MAX) long size) {
        Random random = new Random(seed);
        FeeRates rates = new FeeRates(rate(random), rate(random), rate(random));
        long roundTo = random.nextBoolean() ? 1_000_000 : 1 + random.nextInt(20_000);
        FeeSchedule fee = new FeeSchedule(rates, rates, roundTo, Fees.any(random, Rounding.values())).checked();

        for (long each : new long[] {size, REPORTED_MAX - size % 1_000, 1 + size % 1_000}) {
            long micros = fee.feeMicros(rates, price, each);
            assertThat(micros).isEqualTo(Fees.plainFee(fee, rates, price, each));
            assertThat(micros).isLessThanOrEqualTo(Sizes.totalMicros(fee.worstMicros(rates, each), each));
        }
    }

    @Property(seed = "2", tries = 5_000)
    void valuesTotalsAndAveragesAreExact(
            @ForAll @IntRange(min = -10_000, max = 10_000) int price,
            @ForAll @LongRange(min = -Execution.FEE_MAX_MICROS, max = Execution.FEE_MAX_MICROS) long eachMicros,
            @ForAll @LongRange(min = 1, max = REPORTED_MAX) long size) {
        BigDecimal contracts = BigDecimal.valueOf(size, 2);
        long valueMicros = Sizes.valueMicros(price, size);
        assertThat(BigDecimal.valueOf(valueMicros, 6))
                .isEqualByComparingTo(BigDecimal.valueOf(price, 4).multiply(contracts));

        long ordered = Math.min(size, Terms.SIZE_MAX);
        long feeMicros = Sizes.totalMicros(eachMicros, ordered);
        assertThat(feeMicros).isEqualTo(floor(BigDecimal.valueOf(eachMicros).multiply(BigDecimal.valueOf(ordered, 2))));

        BigDecimal share = BigDecimal.valueOf(valueMicros + feeMicros).divide(contracts, 30, RoundingMode.FLOOR);
        assertThat(Sizes.eachMicros(valueMicros + feeMicros, size)).isEqualTo(floor(share.add(new BigDecimal("0.5"))));
    }

    @Property(seed = "3", tries = 3_000)
    void theLargestSizeWithinAMarginIsTheOneBeforeTheFirstFillThatBreaksIt(@ForAll long seed) {
        Random random = new Random(seed);
        FeeSchedule fee = Fees.random(random);
        int price = 1 + random.nextInt(9_999);
        long marginMicros = fee.expectedMicros(fee.taker(), price) / 100 * 100 + 100L * (random.nextInt(120) - 10);
        long step = new long[] {1, 10, Sizes.ONE}[random.nextInt(3)];
        long wanted = step * (1 + random.nextInt(400));
        long safe = 0;
        while (safe < wanted
                && Fees.plainFee(fee, fee.taker(), price, safe + step) * 100 <= marginMicros * (safe + step)) {
            safe += step;
        }

        assertThat(fee.sizeWithin(fee.taker(), price, marginMicros, wanted, step))
                .isEqualTo(safe);
    }

    private static long rate(Random random) {
        return random.nextBoolean() ? RATES[random.nextInt(RATES.length)] : random.nextLong(-1_000_000, 1_000_001);
    }

    private static long floor(BigDecimal number) {
        return number.setScale(0, RoundingMode.FLOOR).longValueExact();
    }
}
