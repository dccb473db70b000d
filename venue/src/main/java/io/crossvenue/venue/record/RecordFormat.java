package io.crossvenue.venue.record;

import java.math.BigDecimal;
import java.util.Locale;

/** How the record spells values. */
final class RecordFormat {
    static final int VERSION = 1;

    private RecordFormat() {}

    /** A state or a reason, such as {@code rate-limit}. */
    static String of(Enum<?> value) {
        return value.name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    /** Dollars, with at least two decimals. */
    static String dollars(long scaled, int decimals) {
        BigDecimal value = BigDecimal.valueOf(scaled, decimals).stripTrailingZeros();
        return value.setScale(Math.max(2, value.scale())).toPlainString();
    }

    static long scaled(String dollars, int decimals) {
        return new BigDecimal(dollars).movePointRight(decimals).longValueExact();
    }
}
