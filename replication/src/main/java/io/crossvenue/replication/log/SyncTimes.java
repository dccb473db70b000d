package io.crossvenue.replication.log;

import java.util.HashMap;
import java.util.Map;

/** How long a router's logs take to sync. Any thread may use it. */
public final class SyncTimes {
    private static final long NONE = Long.MAX_VALUE;

    /** By shard, for how long its log has waited for the sync that is under way, or 0. */
    private final Map<Integer, Long> waitedNs = new HashMap<>();

    private long quickestNs = NONE;
    private long latestNs;

    /**
     * The quickest sync that has ended since the last call. If none has, one that is under way counts for its age, and for
     * no less than the one before it took. So a steadily slow disk gives a steady figure. Idle logs give 0.
     */
    public synchronized long take() {
        long endedNs = quickestNs;
        quickestNs = NONE;
        if (endedNs != NONE) {
            return endedNs;
        }
        long longestNs = waitedNs.values().stream().reduce(0L, Math::max);
        return longestNs == 0 ? 0 : Math.max(longestNs, latestNs);
    }

    /** The log's worker times each sync, so a busy loop adds nothing. */
    synchronized void ended(long tookNs) {
        latestNs = tookNs;
        quickestNs = Math.min(quickestNs, tookNs);
    }

    synchronized void waited(int shard, long ns) {
        waitedNs.put(shard, ns);
    }
}
