package io.crossvenue.router.venues;

import java.util.ArrayDeque;
import java.util.Queue;

/** Tells for how long the oldest cancel has waited for the wire thread. It counts in checks, so a pause of the whole process adds nothing. */
final class UnwrittenCancels {
    /** A thread that has written this many meanwhile is working through a crowd, and a successor would be no quicker. */
    static final int CROWD = 1_000;

    private static final int CHECKS_KEPT = 200;

    /** The counts at each check since the oldest cancel that still waits was given. */
    private final Queue<Counts> checks = new ArrayDeque<>();

    private long given;

    /** Only the wire's loop writes it. */
    private volatile long written;

    private record Counts(long given, long written) {}

    /** On the shard's loop. */
    void given() {
        given++;
    }

    /** On the wire's loop, in the same order. */
    @SuppressWarnings("NonAtomicVolatileUpdate")
    void written() {
        written++;
    }

    /** On the shard's loop. Returns through how many whole intervals between checks a cancel has waited. */
    int check() {
        long done = written;
        if (given > done && checks.size() < CHECKS_KEPT) {
            checks.add(new Counts(given, done));
        }
        while (!checks.isEmpty() && (checks.element().given <= done || done - checks.element().written >= CROWD)) {
            checks.remove();
        }
        return Math.max(0, checks.size() - 1);
    }
}
