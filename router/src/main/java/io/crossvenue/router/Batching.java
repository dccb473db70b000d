package io.crossvenue.router;

/**
 * How a router trades a little time for much less work as its load grows. A busy router works in cycles, with one log
 * entry for each shard in each. The cycle is 0 up to {@code quietPerSec} new orders a second, over all the shards that the
 * router holds, and grows in proportion to its longest at {@code busyPerSec}.
 *
 * @param cycleMaxNs the least time between two log entries of a shard, unless the second cancels something
 * @param turnsInCycle how often in a cycle the feeds, a leader that awaits no commit, and a front that has little to do read their input
 * @param endHoldMaxNs how long an order's end waits to share an entry with a new child. That is worth it only if
 *     one comes soon, so there is no hold below a sixth of {@code quietPerSec}, and it grows with the rate to this at that.
 */
public record Batching(int quietPerSec, int busyPerSec, long cycleMaxNs, int turnsInCycle, long endHoldMaxNs) {
    public static final Batching DEFAULT = new Batching(1_200, 4_000, 3_000_000, 3, 3_000_000);

    public Batching {
        if (quietPerSec >= busyPerSec || cycleMaxNs < 0 || turnsInCycle < 1 || endHoldMaxNs < 0) {
            throw new IllegalArgumentException(
                    "batching needs a quiet rate below the busy one, a turn in each cycle, and no negative wait");
        }
    }

    public long cycleNs(double ordersPerSec) {
        return part(cycleMaxNs, (ordersPerSec - quietPerSec) / (busyPerSec - quietPerSec));
    }

    public long endHoldNs(double ordersPerSec) {
        return part(endHoldMaxNs, ordersPerSec < quietPerSec / 6.0 ? 0 : ordersPerSec / Math.max(1, quietPerSec));
    }

    private static long part(long wholeNs, double share) {
        return Math.round(wholeNs * Math.max(0, Math.min(1, share)));
    }
}
