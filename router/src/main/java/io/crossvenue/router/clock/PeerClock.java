package io.crossvenue.router.clock;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;

/**
 * Another router's clock, as its offset from this process's monotonic clock. It was read between the question and the
 * answer, so each reading gives a least and a greatest offset. Of the recent least ones the largest is used, because it was
 * delayed least.
 */
final class PeerClock {
    private static final int READINGS_KEPT = 3;

    /** Readings that arrive this close were held up together, by a pause or by the network. */
    private static final long TOGETHER_NS = ClusterClock.READ_EVERY_NS / 2;

    private final Deque<Long> offsetsMicros = new ArrayDeque<>();
    private long arrivedNs;
    private long greatestOffsetMicros;

    /** Those that were held up together count as one, so that they cannot push out all the timely ones. */
    void heard(long wallMicros, long askedNs, long nowNs) {
        long offsetMicros = wallMicros - nowNs / 1_000;
        greatestOffsetMicros = wallMicros - askedNs / 1_000;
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

    /** The nearest to the presumed offset that the readings allow, so that a slow link does not pass for a slow clock. */
    long offsetMicros(long presumedMicros) {
        long least = Collections.max(offsetsMicros);
        boolean ruledOut = presumedMicros > greatestOffsetMicros + MajorityClock.AGREEMENT_MICROS;
        return ruledOut ? least : Math.max(least, Math.min(presumedMicros, greatestOffsetMicros));
    }
}
