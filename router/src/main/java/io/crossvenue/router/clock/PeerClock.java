package io.crossvenue.router.clock;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;

/**
 * Another router's clock, as its offset from this process's monotonic clock. A reading is old when it arrives, so an offset
 * can be too small and never too large. The largest recent one is used, because it was delayed least.
 */
final class PeerClock {
    private static final int READINGS_KEPT = 3;

    /** Readings that arrive this close were held up together, by a pause or by the network. */
    private static final long TOGETHER_NS = ClusterClock.READ_EVERY_NS / 2;

    private final Deque<Long> offsetsMicros = new ArrayDeque<>();
    private long arrivedNs;

    /** Those that were held up together count as one, so that they cannot push out all the timely ones. */
    void heard(long offsetMicros, long nowNs) {
        if (!offsetsMicros.isEmpty() && nowNs - arrivedNs < TOGETHER_NS) {
            offsetsMicros.addLast(Math.max(offsetsMicros.removeLast(), offsetMicros));
            return;
        }
        arrivedNs = nowNs;
        offsetsMicros.addLast(offsetMicros);
        if (offsetsMicros.size() > READINGS_KEPT) {
            offsetsMicros.removeFirst();
        }
    }

    long offsetMicros() {
        return Collections.max(offsetsMicros);
    }
}
