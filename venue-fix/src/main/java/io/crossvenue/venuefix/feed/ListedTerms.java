package io.crossvenue.venuefix.feed;

import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;

/**
 * A symbol's terms, as its venue publishes them.
 *
 * @param tick in ten-thousandths of a dollar
 * @param minSize the least size of an order that is to rest, in hundredths of a contract; the feed rounds it down to whole ones
 * @param fee null if the venue's usual schedule applies
 */
public record ListedTerms(int tick, long minSize, @Nullable Fee fee) {

    /** One contract at price p costs {@code quadratic × p × (1 − p) + notional × p + flat}, each in millionths. */
    public record Rates(int quadratic, int notional, int flat) {}

    /** Each fill's fee is rounded to a multiple of {@code roundToMicros}. */
    public record Fee(Rates taker, Rates maker, int roundToMicros, RoundingMode rounding) {}
}
