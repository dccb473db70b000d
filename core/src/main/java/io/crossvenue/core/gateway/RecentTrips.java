package io.crossvenue.core.gateway;

import io.crossvenue.core.Time;
import java.util.stream.IntStream;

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
        long[] fresh = IntStream.range(0, (int) Math.min(count, KEPT))
                .filter(place -> nowNs - endedNs[place] < LAPSE_NS)
                .mapToLong(place -> tookNs[place])
                .sorted()
                .toArray();
        return fresh.length == 0 ? 0 : fresh[fresh.length / 2];
    }
}
