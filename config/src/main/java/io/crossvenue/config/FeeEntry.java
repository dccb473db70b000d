package io.crossvenue.config;

import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.money.FeeRates;
import io.crossvenue.core.money.FeeSchedule;
import io.crossvenue.core.money.Rounding;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** A venue's fee schedule, as it is written. Missing terms are 0, and by default a fee rounds up to a millionth. */
public record FeeEntry(
        @Nullable Rates taker,
        @Nullable Rates maker,
        @Nullable BigDecimal roundTo,
        @Nullable String rounding) {
    public FeeEntry {
        schedule(taker, maker, roundTo, rounding);
    }

    public FeeSchedule schedule() {
        return schedule(taker, maker, roundTo, rounding);
    }

    private static FeeSchedule schedule(
            @Nullable Rates taker, @Nullable Rates maker, @Nullable BigDecimal roundTo, @Nullable String rounding) {
        return new FeeSchedule(
                        taker == null ? FeeRates.FREE : taker.rates(),
                        maker == null ? FeeRates.FREE : maker.rates(),
                        roundTo == null ? 1 : Dollars.micros("roundTo", roundTo),
                        rounding == null ? Rounding.UP : Values.choice("rounding", rounding, Rounding.class))
                .checked();
    }

    /** One contract at price p costs quadratic × p × (1 − p) + notional × p + flat. */
    public record Rates(
            @Nullable BigDecimal quadratic,
            @Nullable BigDecimal notional,
            @Nullable BigDecimal flat) {
        FeeRates rates() {
            return new FeeRates(micros("quadratic", quadratic), micros("notional", notional), micros("flat", flat))
                    .checked();
        }

        private static long micros(String key, @Nullable BigDecimal rate) {
            return rate == null ? 0 : Dollars.micros(key, rate);
        }
    }
}
