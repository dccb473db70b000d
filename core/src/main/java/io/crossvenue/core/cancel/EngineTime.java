package io.crossvenue.core.cancel;

import io.crossvenue.core.Fingerprint;
import io.crossvenue.core.order.MessageNumber;
import org.jspecify.annotations.Nullable;

/**
 * When a FIX engine first sent a request, by its own clock. Unlike a date, it is the same for every copy, whichever way that
 * took. It is stored.
 *
 * @param engine the fingerprint of its SenderCompID
 * @param number null if the request had PossResend, and so has lost its first one
 */
public record EngineTime(long engine, long micros, @Nullable MessageNumber number) {
    public static EngineTime of(String senderCompId, long micros, @Nullable MessageNumber number) {
        return new EngineTime(Fingerprint.of(senderCompId), micros, number);
    }

    /** Two engines' clocks say nothing of each other. */
    boolean isNoLaterThan(@Nullable EngineTime other) {
        return other != null && engine == other.engine && micros <= other.micros;
    }
}
