package io.crossvenue.router.shard.leader;

import io.crossvenue.core.Time;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/**
 * A clock that runs only while a leader can be reached and can answer. Leases run by it, so that a stall, a partition or
 * an election is never blamed on a trader. The leader proves itself at a steady pace, and a gap between proofs counts for little.
 */
final class ServedTime {
    static final long PROOF_EVERY_NS = 100 * Time.MILLIS;

    /** The most that this clock moves in one gap. */
    static final long GAP_MAX_NS = 2 * PROOF_EVERY_NS;

    private static final int RESUMES_MAX = 1_000;

    private final LongSupplier clockNs;

    /** The served time at the start and at the end of each recent outage, by the real time. */
    private final NavigableMap<Long, Long> resumes = new TreeMap<>();

    private long servedNs;
    private long provedAtNs;

    ServedTime(LongSupplier clockNs) {
        this.clockNs = clockNs;
        provedAtNs = clockNs.getAsLong();
        resumes.put(provedAtNs, 0L);
    }

    long nowNs() {
        return servedNs + Math.min(clockNs.getAsLong() - provedAtNs, GAP_MAX_NS);
    }

    /** A majority has just confirmed the leader, and it is taking calls. Returns how long this clock has stood still. */
    long proved() {
        long lastNs = provedAtNs;
        servedNs = nowNs();
        provedAtNs = clockNs.getAsLong();
        if (provedAtNs - lastNs > GAP_MAX_NS) {
            resumes.put(provedAtNs, servedNs);
            if (resumes.size() > RESUMES_MAX) {
                resumes.pollFirstEntry();
            }
        }
        return Math.max(0, provedAtNs - lastNs - GAP_MAX_NS);
    }

    /** What this clock showed so much real time ago. */
    long before(long agoNs) {
        long thenNs = Math.max(clockNs.getAsLong() - agoNs, resumes.firstKey());
        Map.Entry<Long, Long> since = Objects.requireNonNull(resumes.floorEntry(thenNs));
        Map.Entry<Long, Long> next = resumes.higherEntry(thenNs);
        return Math.min(since.getValue() + thenNs - since.getKey(), next == null ? nowNs() : next.getValue());
    }
}
