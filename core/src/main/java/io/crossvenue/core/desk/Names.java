package io.crossvenue.core.desk;

import io.crossvenue.core.Refusal;
import java.util.regex.Pattern;

/** The rules for the desk's own names, which travel in paths and FIX fields, and for the symbols that venues choose. */
public final class Names {
    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._:@+-]{0,63}");

    /** The longest that a feed's subscription carries. */
    private static final int SYMBOL_LENGTH_MAX = 254;

    private static final Pattern SYMBOL = Pattern.compile("[!-~]([ -~]*[!-~])?");

    private Names() {}

    public static void checkSymbol(String symbol) {
        if (symbol.length() > SYMBOL_LENGTH_MAX || !SYMBOL.matcher(symbol).matches()) {
            throw new Refusal(
                    Refusal.Kind.INVALID,
                    "symbol '" + symbol + "' must be 1 to " + SYMBOL_LENGTH_MAX
                            + " printable ASCII characters, with no space at either end");
        }
    }

    public static void check(String field, String name) {
        if (!NAME.matcher(name).matches()) {
            throw new Refusal(
                    Refusal.Kind.INVALID,
                    field + " '" + name
                            + "' must be 1 to 64 letters, digits or . _ : @ + -, starting with a letter or digit");
        }
    }
}
