package io.crossvenue.venue.config;

import com.fasterxml.jackson.annotation.JsonCreator;

/** A log-normal one-way delay, in milliseconds. A median of 0 means no delay at all. */
public record Latency(double median, double p99) {
    public static final Latency NONE = new Latency(0, 0);

    public Latency {
        p99 = p99 == 0 ? median : p99;
        Checks.millis("latencyMs.median", median);
        Checks.millis("latencyMs.p99", p99);
        Checks.require(p99 >= median, "latencyMs.p99 (" + p99 + ") must not be below its median (" + median + ")");
    }

    /** A plain number is a delay that never varies. */
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public static Latency fixed(double millis) {
        return new Latency(millis, millis);
    }
}
