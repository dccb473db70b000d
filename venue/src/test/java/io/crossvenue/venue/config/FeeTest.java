package io.crossvenue.venue.config;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.venue.Configs;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FeeTest {
    @ParameterizedTest
    @CsvSource({
        "quadratic, 0.07, up, 500, 34",
        "quadratic, 0.07, up, 1000, 63",
        "quadratic, 0.07, up, 2500, 132",
        "quadratic, 0.07, up, 5000, 175",
        "quadratic, 0.0175, up, 500, 9",
        "quadratic, 0.0175, up, 1000, 16",
        "quadratic, 0.0175, up, 2500, 33",
        "quadratic, 0.0175, up, 5000, 44",
        "quadratic, 0.0695, half-even, 100, 7",
        "quadratic, 0.0695, half-even, 1000, 63",
        "quadratic, 0.0695, half-even, 3000, 146",
        "quadratic, 0.0695, half-even, 5000, 174",
        "quadratic, 0.0695, half-even, 6500, 158",
        "quadratic, 0.06, half-up, 3500, 137",
        "quadratic, 0.06, half-even, 3500, 136",
        "quadratic, -0.0175, up, 5000, -43",
        "quadratic, -0.0175, down, 5000, -44",
        "notional, 0.015, up, 3330, 50",
        "flat, 0.01, down, 100, 100"
    })
    void aFillOf100CostsExactlyWhatTheScheduleSays(String term, String rate, String rounding, int price, long cents) {
        Fee fee = Configs.read(
                "{taker: {%s: '%s'}, roundTo: '0.01', rounding: '%s'}".formatted(term, rate, rounding), Fee.class);

        assertThat(fee.chargeMicros(price, 100_00, false, true)).isEqualTo(cents * 10_000);
        assertThat(fee.chargeMicros(price, 100_00, true, true)).isZero();
    }
}
