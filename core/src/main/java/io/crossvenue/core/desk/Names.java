package io.crossvenue.core.desk;

import io.crossvenue.core.Refusal;

/** The rule for names of traders, contracts, symbols and venues, which travel in paths and FIX fields. */
public final class Names {
    private static final java.util.regex.Pattern NAME =
            java.util.regex.Pattern.compile("[A-Za-z0-9][A-Za-z0-9._:@+-]{0,63}");

    private Names() {}

    public static void check(String field, String name) {
        if (!NAME.matcher(name).matches()) {
            throw new Refusal(
                    Refusal.Kind.INVALID,
                    field + " '" + name
                            + "' must be 1 to 64 letters, digits or . _ : @ + -, starting with a letter or digit");
        }
    }
}
