package io.crossvenue.venuefix;

import io.crossvenue.venuefix.orders.Quantities;
import io.crossvenue.venuefix.orders.Reply;

/** The router counts whole contracts, and the dialect hundredths. */
final class WholeContracts {
    private WholeContracts() {}

    static long of(long hundredths) {
        return hundredths % Quantities.ONE == 0 ? hundredths / Quantities.ONE : Reply.IMPOSSIBLE_SIZE;
    }

    static long roundedDown(long hundredths) {
        return hundredths / Quantities.ONE;
    }

    static long hundredths(long contracts) {
        return contracts * Quantities.ONE;
    }
}
