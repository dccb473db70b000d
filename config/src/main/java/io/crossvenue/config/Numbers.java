package io.crossvenue.config;

import io.crossvenue.core.Refusal;
import java.math.BigDecimal;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads a number by its value, however a person or a program spelt it: 40, 40.0, 4e1 and +040 are all the same whole
 * number. Each {@link Refusal} starts with the name that it is given.
 */
public final class Numbers {
    /** The bounds keep out a number that is cheap to write and dear to compute with. */
    private static final Pattern NUMBER = Pattern.compile(
            "[-+]?([0-9]{1,40}(_[0-9]{1,3}){0,12}(\\.[0-9]{0,60})?|\\.[0-9]{1,60})([eE][-+]?0?[0-9]{1,2})?");

    private Numbers() {}

    /** Null if the text is not a number. */
    static @Nullable BigDecimal valueOf(String text) {
        String plain = text.strip();
        return NUMBER.matcher(plain).matches() ? new BigDecimal(plain.replace("_", "")) : null;
    }

    public static BigDecimal decimal(String name, String text) {
        BigDecimal number = valueOf(text);
        if (number == null) {
            throw new Refusal(Refusal.Kind.INVALID, name + " must be a number, not '" + text + "'");
        }
        return number;
    }

    public static boolean isWhole(BigDecimal number, long least, long most) {
        return number.stripTrailingZeros().scale() <= 0
                && number.compareTo(BigDecimal.valueOf(least)) >= 0
                && number.compareTo(BigDecimal.valueOf(most)) <= 0;
    }
}
