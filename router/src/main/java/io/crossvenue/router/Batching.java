package io.crossvenue.router;

/**
 * How a router trades a little time for much less work as its load grows. Each wait is 0 up to {@code quietPerSec} new
 * orders a second, over all the shards that the router holds, and grows in proportion to its most at {@code busyPerSec}.
 *
 * @param gapMaxNs the least time between two log entries of a shard, unless the second cancels something
 * @param napMaxNs the least time between two turns of a shard's or a front's loop
 */
public record Batching(int quietPerSec, int busyPerSec, long gapMaxNs, long napMaxNs) {
    public static final Batching DEFAULT = new Batching(1_200, 6_000, 2_000_000, 400_000);

    public Batching {
        if (quietPerSec >= busyPerSec || gapMaxNs < 0 || napMaxNs < 0) {
            throw new IllegalArgumentException("batching needs a quiet rate below the busy one, and no negative wait");
        }
    }

    public long gapNs(double ordersPerSec) {
        return Math.round(gapMaxNs * share(ordersPerSec));
    }

    public long napNs(double ordersPerSec) {
        return Math.round(napMaxNs * share(ordersPerSec));
    }

    private double share(double ordersPerSec) {
        return Math.max(0, Math.min(1, (ordersPerSec - quietPerSec) / (busyPerSec - quietPerSec)));
    }
}
