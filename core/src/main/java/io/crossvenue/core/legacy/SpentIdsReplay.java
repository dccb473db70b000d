package io.crossvenue.core.legacy;

import io.crossvenue.core.order.IdRange;
import io.crossvenue.core.order.Trimmed;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * How releases up to 0.4.0 kept an order's spent ids, so that their logs replay to the same orders. They kept one range for
 * each prefix, which also covered every number that was skipped.
 */
public final class SpentIdsReplay {
    private static final int OVERTAKEN_MAX = 20;
    private static final int RANGES_MAX = 8;
    private static final int COUNTERS_MAX = 100;
    private static final int REFUSED_HASHES_MAX = 1_000;

    private SpentIdsReplay() {}

    public static Trimmed plusRefused(Trimmed before, String id) {
        return before.idHashes().size() < REFUSED_HASHES_MAX
                ? before.with(before.ids(), List.of(id))
                : plusDropped(before, List.of(id), false);
    }

    /** If it {@code forgets}, as releases up to 0.3.0 did, an id that no range covers is not kept. */
    public static Trimmed plusDropped(Trimmed before, List<String> ids, boolean forgets) {
        List<IdRange> ranges = before.ids();
        List<String> uncovered = new ArrayList<>();
        for (String id : ids) {
            IdRange one = IdRange.ofAnyLength(id);
            if (one != null) {
                ranges = forgets ? plus(ranges, one) : keepingCounters(ranges, one);
            }
            if (!forgets && ranges.stream().noneMatch(range -> range.covers(id))) {
                uncovered.add(id);
            }
        }
        return before.with(ranges, uncovered);
    }

    private static List<IdRange> keepingCounters(List<IdRange> ranges, IdRange one) {
        List<IdRange> counters = ranges.stream().filter(IdRange::isCounter).toList();
        for (IdRange counter : counters) {
            if (counter.prefix().equals(one.prefix())) {
                return one.to() <= counter.to()
                        ? ranges
                        : ranges.stream()
                                .map(range -> range.equals(counter) ? joined(counter, one) : range)
                                .toList();
            }
        }
        List<IdRange> others =
                ranges.stream().filter(range -> !range.isCounter()).toList();
        return counters.size() < COUNTERS_MAX
                ? Stream.concat(counters.stream(), plus(others, one).stream()).toList()
                : counters;
    }

    /** When there are too many ranges, the shortest of the others goes. */
    private static List<IdRange> plus(List<IdRange> ranges, IdRange one) {
        List<IdRange> next = new ArrayList<>(ranges);
        IdRange earlier = ranges.stream()
                .filter(range -> range.prefix().equals(one.prefix()))
                .findFirst()
                .orElse(null);
        if (earlier != null) {
            next.remove(earlier);
        } else if (next.size() == RANGES_MAX) {
            next.remove(Collections.min(next, Comparator.comparingInt(IdRange::count)));
        }
        next.add(earlier == null ? one : joined(earlier, one));
        return List.copyOf(next);
    }

    private static IdRange joined(IdRange range, IdRange one) {
        long number = one.to();
        if (number > range.to()) {
            return new IdRange(range.prefix(), range.from(), number, range.count() + 1);
        }
        boolean overtaken = range.to() - number < OVERTAKEN_MAX || (range.isCounter() && number >= range.from());
        return overtaken ? new IdRange(range.prefix(), Math.min(range.from(), number), range.to(), range.count()) : one;
    }
}
