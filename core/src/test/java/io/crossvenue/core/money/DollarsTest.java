package io.crossvenue.core.money;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DollarsTest {
    @Test
    void amountsAreSpelledAsBigDecimalSpellsThem() {
        SplittableRandom random = new SplittableRandom(1);
        LongStream.concat(
                        LongStream.of(0, 1, -1, 100, 10_000, -1_000_000, Long.MIN_VALUE, Long.MAX_VALUE),
                        random.longs(10_000)
                                .map(units -> (units >> random.nextInt(64)) * (random.nextBoolean() ? 1 : 1_000)))
                .forEach(units -> {
                    assertThat(Dollars.priceText(units)).isEqualTo(plain(units, 4));
                    assertThat(Dollars.moneyText(units)).isEqualTo(plain(units, 6));
                });
    }

    private static String plain(long units, int decimals) {
        BigDecimal shortest = BigDecimal.valueOf(units, decimals).stripTrailingZeros();
        return shortest.setScale(Math.max(2, shortest.scale())).toPlainString();
    }
}
