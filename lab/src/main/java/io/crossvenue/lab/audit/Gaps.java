package io.crossvenue.lab.audit;

import java.util.HashMap;
import java.util.Map;

/** Finds the longest time in which orders were due on some shard, and that shard did nothing for any. */
final class Gaps {
    // Kept in the low bits of each time, so that one sort orders both.
    private static final int NEVER_SERVED = 0;
    private static final int DUE = 1;
    private static final int SERVED = 2;
    private static final int SERVED_AGAIN = 3;

    private final Map<String, Samples> shards = new HashMap<>();

    void served(Line submit, long t) {
        add(submit, submit.t, DUE);
        add(submit, Math.max(t, submit.t), SERVED);
    }

    /** It opens a gap, which the next service of any order closes. */
    void neverServed(Line submit) {
        add(submit, submit.t, NEVER_SERVED);
    }

    /** A sign of life that no order was waiting for. */
    void servedAgain(Line submit, long t) {
        add(submit, t, SERVED_AGAIN);
    }

    double longestMs() {
        return (double) shards.values().stream().mapToLong(Gaps::longest).max().orElse(0) / 1000;
    }

    private void add(Line submit, long t, int what) {
        shards.computeIfAbsent(submit.shard, first -> new Samples()).add(t << 2 | what);
    }

    private static long longest(Samples events) {
        long longest = 0;
        long waiting = 0;
        long since = Line.NEVER;
        for (long event : events.sorted()) {
            long t = event >> 2;
            long what = event & 3;
            since = since == Line.NEVER ? t : since;
            longest = Math.max(longest, t - since);
            waiting += what == DUE ? 1 : what == SERVED ? -1 : 0;
            if (what >= SERVED) {
                since = waiting > 0 ? t : Line.NEVER;
            }
        }
        return longest;
    }
}
