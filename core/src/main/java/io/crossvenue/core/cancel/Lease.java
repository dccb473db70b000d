package io.crossvenue.core.cancel;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.order.OrderKey;

/** A trader's promise to be heard from at least once in each {@code ttlMillis}. It is stored. */
public record Lease(Id id, int ttlMillis) {
    public static final int TTL_MILLIS_MIN = 1_000;
    public static final int TTL_MILLIS_MAX = 86_400_000;

    /** Each trader names its own leases. */
    public record Id(String trader, String name) {}

    /** Throws a {@link Refusal} unless it is valid as input. Stored data is never checked. */
    public Lease checked() {
        OrderKey.checkId("lease", id.name);
        Refusal.require(
                ttlMillis >= TTL_MILLIS_MIN && ttlMillis <= TTL_MILLIS_MAX,
                "ttlMs must be from " + TTL_MILLIS_MIN + " to " + TTL_MILLIS_MAX);
        return this;
    }
}
