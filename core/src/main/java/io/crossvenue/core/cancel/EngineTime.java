package io.crossvenue.core.cancel;

import io.crossvenue.core.Fingerprint;
import io.crossvenue.core.order.MessageNumber;
import org.jspecify.annotations.Nullable;

/**
 * When a FIX engine first sent a request, by its own clock. Unlike a date, it is the same for every copy, whichever way that
 * took. It is stored.
 *
 * @param engine the fingerprint of its SenderCompID
 * @param micros the latest that it can be
 * @param number null if the request had PossResend, and so has lost its first one
 * @param spanMicros how much earlier it can be, since it was stated in whole seconds
 */
public record EngineTime(long engine, long micros, @Nullable MessageNumber number, long spanMicros) {
    public static EngineTime of(String senderCompId, long micros, @Nullable MessageNumber number) {
        return new EngineTime(Fingerprint.of(senderCompId), micros, number, 0);
    }

    public EngineTime orFrom(long earliestMicros) {
        return new EngineTime(engine, micros, number, micros - earliestMicros);
    }

    /** Two engines' clocks say nothing of each other. */
    boolean mayPrecede(@Nullable EngineTime other) {
        return other != null
                && engine == other.engine
                && (micros <= other.micros || (number != null && number.isLowerThan(other.number)));
    }
}
