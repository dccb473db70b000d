package io.crossvenue.core.gateway;

import io.crossvenue.core.Time;
import java.util.Arrays;

/** A venue's last few round trips. An old one says nothing of the venue now, so it lapses. */
final class RecentTrips {
    private static final int KEPT = 15;
    private static final long LAPSE_NS = 10_000 * Time.MILLIS;

    private final long[] tookNs = new long[KEPT];
    private final long[] endedNs = new long[KEPT];
    private long count;

    void add(long sentNs, long nowNs) {
        int place = (int) (count++ % KEPT);
        tookNs[place] = nowNs - sentNs;
        endedNs[place] = nowNs;
    }

    /** 0 if there is none. */
    long medianNs(long nowNs) {
        long[] fresh = new long[KEPT];
        int found = 0;
        for (int place = 0; place < Math.min(count, KEPT); place++) {
            if (nowNs - endedNs[place] < LAPSE_NS) {
                fresh[found++] = tookNs[place];
            }
        }
        Arrays.sort(fresh, 0, found);
        return fresh[found / 2];
    }
}
