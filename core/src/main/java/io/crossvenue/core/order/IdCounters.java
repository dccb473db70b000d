package io.crossvenue.core.order;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the counters among an order's spent ids, so that each takes one {@link IdRange} however long it runs. */
final class IdCounters {
    /** A client may take a new prefix at each start, and a counter takes a range for each length of its numbers. */
    private static final int COUNTERS_MAX = 500;

    /** Ranges that are too short to be known for counters. */
    private static final int CANDIDATES_MAX = 8;

    /** Requests that are in flight together arrive in any order, so an id this close behind does not break a range. */
    private static final int OVERTAKEN_MAX = 20;

    private IdCounters() {}

    /**
     * The ranges after one more id, which none of them covers yet. What a range covers stays covered for good.
     *
     * @param spanGaps whether a range may grow over numbers that were skipped, which then count as spent
     */
    static List<IdRange> plus(List<IdRange> ranges, String id, boolean spanGaps) {
        IdRange one = IdRange.of(id);
        if (one == null) {
            return ranges;
        }
        List<IdRange> next = new ArrayList<>(ranges);
        IdRange below = nearestBelow(ranges, one);
        if (below != null && (spanGaps || below.to() + 1 == one.to())) {
            next.remove(below);
            next.add(new IdRange(one.prefix(), below.from(), one.to(), below.count() + 1));
        } else if (ranges.stream().filter(IdRange::isCounter).count() < COUNTERS_MAX) {
            next.add(one);
        }
        next.removeIf(range -> fellFrom(range, one));
        List<IdRange> candidates =
                next.stream().filter(range -> !range.isCounter()).toList();
        if (candidates.size() > CANDIDATES_MAX) {
            next.remove(candidates.get(0));
        }
        return List.copyOf(next);
    }

    private static @Nullable IdRange nearestBelow(List<IdRange> ranges, IdRange one) {
        IdRange nearest = null;
        for (IdRange range : ranges) {
            if (range.to() < one.to()
                    && (nearest == null || range.to() > nearest.to())
                    && range.prefix().equals(one.prefix())) {
                nearest = range;
            }
        }
        return nearest;
    }

    private static boolean fellFrom(IdRange range, IdRange one) {
        return !range.isCounter()
                && range.to() - one.to() >= OVERTAKEN_MAX
                && range.prefix().equals(one.prefix());
    }
}
