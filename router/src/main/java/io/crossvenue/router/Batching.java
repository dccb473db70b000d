package io.crossvenue.router;

/**
 * How a router trades a little time for much less work as its load grows. Each wait is 0 up to {@code quietPerSec} new
 * orders a second, over all the shards that the router holds, and grows in proportion to its most at {@code busyPerSec}.
 * A full machine or network shows as slow commits, and above the quiet rate the waits then follow those instead.
 *
 * @param gapMaxNs the least time between two log entries of a shard, unless the second cancels something
 * @param napMaxNs the least time between two turns of a shard's or a front's loop
 * @param usualCommitNs for each half of this by which commits take longer than it, the waits are their most once over
 * @param stretchMax and at most this many times over
 */
public record Batching(
        int quietPerSec, int busyPerSec, long gapMaxNs, long napMaxNs, long usualCommitNs, int stretchMax) {
    public static final Batching DEFAULT = new Batching(1_200, 6_000, 2_000_000, 400_000, 5_000_000, 4);

    public Batching {
        if (quietPerSec >= busyPerSec || gapMaxNs < 0 || napMaxNs < 0 || usualCommitNs <= 0 || stretchMax < 1) {
            throw new IllegalArgumentException(
                    "batching needs a quiet rate below the busy one, no negative wait, and a stretch of 1 or more");
        }
    }

    public long gapNs(double ordersPerSec, double commitNs) {
        return Math.round(gapMaxNs * scale(ordersPerSec, commitNs));
    }

    public long napNs(double ordersPerSec, double commitNs) {
        return Math.round(napMaxNs * scale(ordersPerSec, commitNs));
    }

    /** A slower commit stretches the waits no further. */
    public long slowestCommitNs() {
        return usualCommitNs + usualCommitNs * stretchMax / 2;
    }

    private double scale(double ordersPerSec, double commitNs) {
        double share = Math.max(0, Math.min(1, (ordersPerSec - quietPerSec) / (busyPerSec - quietPerSec)));
        double stretch = Math.min(stretchMax, 2 * (commitNs - usualCommitNs) / usualCommitNs);
        return share == 0 ? 0 : Math.max(share, stretch);
    }
}
