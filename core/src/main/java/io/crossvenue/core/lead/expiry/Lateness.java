package io.crossvenue.core.lead.expiry;

import io.crossvenue.core.Time;
import java.util.ArrayDeque;
import java.util.Deque;

/** How much earlier a leader starts its cancels, because its own timers and commits have lately been slow. */
final class Lateness {
    /** The usual margin before an expiry covers a delay this long. */
    private static final long COVERED_NS = 50 * Time.MILLIS;

    /** A cancel can meet a stall at its timer, in its commit and as it is written. */
    private static final int STALLS_PER_CANCEL = 3;

    private static final long MARGIN_MAX_NS = 2_500 * Time.MILLIS;

    /** A delay counts for this long. */
    private static final long MEMORY_NS = 10_000 * Time.MILLIS;

    private final Time time;

    /** Each is shorter and newer than the one before. */
    private final Deque<Delay> longest = new ArrayDeque<>();

    private record Delay(long ns, long endedNs) {}

    Lateness(Time time) {
        this.time = time;
    }

    /** Something that was due at that time has only now been done. */
    void done(long dueNs) {
        long ns = time.nowNs() - dueNs;
        if (ns > COVERED_NS) {
            longest.removeIf(older -> older.ns <= ns);
            longest.add(new Delay(ns, time.nowNs()));
        }
    }

    long marginMicros() {
        longest.removeIf(delay -> time.nowNs() - delay.endedNs > MEMORY_NS);
        return longest.isEmpty() ? 0 : Math.min(MARGIN_MAX_NS, STALLS_PER_CANCEL * longest.element().ns) / 1_000;
    }
}
