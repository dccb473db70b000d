package io.crossvenue.venue.config;

import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** The range checks that settings share. Each failure names the key. */
final class Checks {
    private Checks() {}

    static void require(boolean holds, String message) {
        if (!holds) {
            throw new IllegalArgumentException(message);
        }
    }

    static void present(String key, @Nullable Object value) {
        require(value != null, key + " is missing");
    }

    /** An absent value passes. */
    static void within(String key, @Nullable Number value, double least, double most) {
        if (value != null && !(value.doubleValue() >= least && value.doubleValue() <= most)) {
            throw new IllegalArgumentException(
                    key + " must be from " + plain(least) + " to " + plain(most) + ", not " + value);
        }
    }

    static void decimal(String key, @Nullable BigDecimal value, int decimals, double least, double most) {
        present(key, value);
        within(key, value, least, most);
        require(
                value == null || value.stripTrailingZeros().scale() <= decimals,
                key + " may have " + decimals + " decimals at most, not " + value);
    }

    static void cash(@Nullable BigDecimal dollars) {
        if (dollars != null) {
            decimal("cash", dollars, 6, 0, 1e12);
        }
    }

    static void password(@Nullable String text) {
        require(text == null || text.matches("[ -~]{1,254}"), "password must be 1 to 254 printable ASCII characters");
    }

    static void millis(String key, @Nullable Double value) {
        within(key, value, 0, 3_600_000);
    }

    private static String plain(double number) {
        return BigDecimal.valueOf(number).stripTrailingZeros().toPlainString();
    }
}
