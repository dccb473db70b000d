package io.crossvenue.venuekalshi.markets;

import java.time.DateTimeException;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a mistake in what Kalshi says of one market from ending the session. It would come again with each connection. */
final class Malformed {
    private static final Logger LOG = LoggerFactory.getLogger(Malformed.class);

    private Malformed() {}

    static <T> T or(T fallback, String ticker, Supplier<T> reading) {
        try {
            return reading.get();
        } catch (IllegalArgumentException | DateTimeException e) {
            LOG.warn("Kalshi's data for {} cannot be read: {}", ticker, e.getMessage());
            return fallback;
        }
    }
}
