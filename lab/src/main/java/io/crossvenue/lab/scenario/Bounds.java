package io.crossvenue.lab.scenario;

import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Range checks. Each message starts with its key, which is how {@link ScenarioFile} finds the line. */
final class Bounds {
    private Bounds() {}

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
            throw new IllegalArgumentException(key + " must be from " + plain(least) + " to " + plain(most) + ", not "
                    + plain(value.doubleValue()));
        }
    }

    static void range(String key, List<? extends Number> ends, double least, double most) {
        present(key, ends);
        require(
                ends.size() == 2
                        && ends.stream().allMatch(Objects::nonNull)
                        && ends.get(0).doubleValue() <= ends.get(1).doubleValue(),
                key + " must be [least, most], not " + ends);
        ends.forEach(end -> within(key, end, least, most));
    }

    private static String plain(double number) {
        return Double.isFinite(number)
                ? BigDecimal.valueOf(number).stripTrailingZeros().toPlainString()
                : Double.toString(number);
    }
}
