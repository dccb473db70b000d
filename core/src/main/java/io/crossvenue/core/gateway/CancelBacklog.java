package io.crossvenue.core.gateway;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The cancels that wait for a venue's message limit. A child must not fill after its order's expiry, so those that expire
 * soon go first. Of the others, the one nearest the market goes first, because it is the likeliest to fill.
 */
final class CancelBacklog {
    private static final Comparator<Waiting> NEAREST_FIRST =
            Comparator.comparingInt(Waiting::distance).thenComparingLong(Waiting::arrival);

    private final Map<ChildWatch, Waiting> all = new HashMap<>();
    private final NavigableSet<Waiting> byDistance = new TreeSet<>(NEAREST_FIRST);
    /** Those whose venues will not end them when their orders expire. */
    private final NavigableSet<Waiting> byExpiry =
            new TreeSet<>(Comparator.<Waiting>comparingLong(each -> each.watch.orderExpiresMicros)
                    .thenComparing(NEAREST_FIRST));

    private long arrivals;

    private record Waiting(ChildWatch watch, int distance, long arrival) {}

    /** A child that is already waiting keeps its place. */
    void add(ChildWatch watch, int distance) {
        Waiting waiting = new Waiting(watch, distance, arrivals++);
        if (all.putIfAbsent(watch, waiting) == null) {
            byDistance.add(waiting);
            if (watch.outlivesItsOrder) {
                byExpiry.add(waiting);
            }
        }
    }

    void remove(ChildWatch watch) {
        Waiting waiting = all.remove(watch);
        if (waiting != null) {
            byDistance.remove(waiting);
            byExpiry.remove(waiting);
        }
    }

    /** The child that expires first, if it does so by that time. */
    @Nullable
    ChildWatch expiringBy(long micros) {
        return byExpiry.isEmpty() || byExpiry.first().watch.orderExpiresMicros > micros ? null : byExpiry.first().watch;
    }

    /** There must be one. */
    ChildWatch nearest() {
        return byDistance.first().watch;
    }

    int size() {
        return all.size();
    }

    boolean isEmpty() {
        return all.isEmpty();
    }

    void clear() {
        all.clear();
        byDistance.clear();
        byExpiry.clear();
    }
}
