package io.crossvenue.outside.record;

import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** Times in a record are microseconds since the epoch, as in the venues' records. */
public final class Micros {
    public static final long SECOND = 1_000_000;

    private Micros() {}

    public static long now() {
        return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    }

    public static long parse(String rfc3339) {
        return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.parse(rfc3339));
    }

    public static String format(long micros) {
        return Instant.EPOCH.plus(micros, ChronoUnit.MICROS).toString();
    }
}
