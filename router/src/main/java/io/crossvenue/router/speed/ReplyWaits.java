package io.crossvenue.router.speed;

import io.crossvenue.core.gateway.ReplyWait;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;

/**
 * How much longer than usual this router's messages to the venues wait for their replies, whatever the cause. An order waits
 * for its slowest venue, so each second's figure is the worst venue's. The venue that has been late most often is left out,
 * since its trouble may be its own. Any thread may call it.
 */
public final class ReplyWaits {
    private static final int FIRST_KEPT_SECONDS = 300;
    private static final int SECONDS_FOR_A_MOVE_MIN = 3;

    private final Map<String, Venue> venues = new TreeMap<>();

    /** Of the last seconds in which it sent anything. */
    private final long[] secondsNs = new long[SpeedRanking.SECONDS_KEPT];

    private int next;
    private long quietSeconds;

    /** It doubles with each bad figure that lapses, so the lead comes to rest if the venues are slow for everyone. */
    private long keptSeconds = FIRST_KEPT_SECONDS;

    private static final class Venue {
        ReplyWait second = ReplyWait.NONE;

        /** One bit for each recent second. */
        int late;
    }

    public synchronized void add(String name, ReplyWait wait) {
        Venue venue = venues.computeIfAbsent(name, first -> new Venue());
        venue.second = venue.second.plus(wait);
    }

    /** Ends a second, and returns the mean wait of a message. */
    synchronized long takeNs() {
        if (venues.values().stream().allMatch(venue -> venue.second.equals(ReplyWait.NONE))) {
            return rememberedNs();
        }
        venues.values()
                .forEach(venue ->
                        venue.late = SpeedRanking.aSecondLater(venue.late, 1) | Long.signum(venue.second.totalNs()));
        long waitNs = venues.values().stream()
                .sorted(Comparator.comparingInt((Venue venue) -> -Integer.bitCount(venue.late))
                        .thenComparingLong(venue -> -venue.second.meanNs()))
                .skip(venues.size() > 1 ? 1 : 0)
                .mapToLong(venue -> venue.second.meanNs())
                .reduce(0, Math::max);
        venues.values().forEach(venue -> venue.second = ReplyWait.NONE);
        secondsNs[next] = waitNs;
        next = (next + 1) % secondsNs.length;
        quietSeconds = 0;
        return waitNs;
    }

    /** Only a leader sends messages, so a router that has handed over keeps the figure that moved the lead, until it deserves another try. */
    private long rememberedNs() {
        long waitNs = Arrays.stream(secondsNs).sorted().toArray()[secondsNs.length - SECONDS_FOR_A_MOVE_MIN];
        if (waitNs > 0 && ++quietSeconds >= keptSeconds) {
            Arrays.fill(secondsNs, 0);
            keptSeconds *= 2;
        }
        return waitNs;
    }
}
