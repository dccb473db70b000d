package io.crossvenue.core.cancel;

import io.crossvenue.core.Fingerprint;
import org.jspecify.annotations.Nullable;

/**
 * When a FIX engine first sent a request, by its own clock. Unlike a date, it is the same for every copy, whichever way that
 * took. It is stored.
 *
 * @param engine the fingerprint of its SenderCompID
 */
public record EngineTime(long engine, long micros) {
    public static EngineTime of(String senderCompId, long micros) {
        return new EngineTime(Fingerprint.of(senderCompId), micros);
    }

    /** Two engines' clocks say nothing of each other. */
    boolean isNoLaterThan(@Nullable EngineTime other) {
        return other != null && engine == other.engine && micros <= other.micros;
    }
}
