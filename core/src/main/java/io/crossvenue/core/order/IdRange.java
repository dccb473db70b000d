package io.crossvenue.core.order;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Ids that have one prefix and end in a rising number, such as q-1 to q-864000. It is stored. */
public record IdRange(String prefix, long from, long to, int count) {
    /** Random numbers never rise so many times in a row. */
    private static final int COUNTER_MIN = 20;

    /** How far behind an id may be before the range is known for a counter. */
    private static final int OVERTAKEN_MAX = 20;

    private static final int RANGES_MAX = 8;
    /** A client may take a new prefix at each start. */
    private static final int COUNTERS_MAX = 100;

    private static final int DIGITS_MAX = 18;

    /** The ranges with one more id, if it fits any. What a range {@link #covers} stays covered for good. */
    static List<IdRange> keepingCounters(List<IdRange> ranges, String id) {
        IdRange one = of(id);
        if (one == null) {
            return ranges;
        }
        List<IdRange> counters = new ArrayList<>(ranges);
        counters.removeIf(range -> range.count < COUNTER_MIN);
        for (IdRange counter : counters) {
            if (counter.prefix.equals(one.prefix)) {
                return one.to <= counter.to
                        ? ranges
                        : ranges.stream()
                                .map(range -> range.equals(counter) ? counter.followedBy(one) : range)
                                .toList();
            }
        }
        if (counters.size() < COUNTERS_MAX) {
            counters.addAll(plus(
                    ranges.stream().filter(range -> range.count < COUNTER_MIN).toList(), id));
        }
        return List.copyOf(counters);
    }

    /** The ranges with one more id. When there are too many, the shortest of the others goes. */
    public static List<IdRange> plus(List<IdRange> ranges, String id) {
        IdRange one = of(id);
        if (one == null) {
            return ranges;
        }
        List<IdRange> next = new ArrayList<>(ranges);
        IdRange earlier = ranges.stream()
                .filter(range -> range.prefix.equals(one.prefix))
                .findFirst()
                .orElse(null);
        if (earlier != null) {
            next.remove(earlier);
        } else if (next.size() == RANGES_MAX) {
            next.remove(Collections.min(next, Comparator.comparingInt(IdRange::count)));
        }
        next.add(earlier == null ? one : earlier.followedBy(one));
        return List.copyOf(next);
    }

    public boolean covers(String id) {
        IdRange one = count < COUNTER_MIN ? null : of(id);
        return one != null && one.prefix.equals(prefix) && one.to >= from && one.to <= to;
    }

    /** Requests that are in flight together arrive in any order, which must not pass for a counter that has begun again. */
    private IdRange followedBy(IdRange one) {
        if (one.to > to) {
            return new IdRange(prefix, from, one.to, count + 1);
        }
        boolean overtaken = to - one.to < OVERTAKEN_MAX || (count >= COUNTER_MIN && one.to >= from);
        return overtaken ? new IdRange(prefix, Math.min(from, one.to), to, count) : one;
    }

    private static @Nullable IdRange of(String id) {
        int start = id.length();
        while (start > Math.max(0, id.length() - DIGITS_MAX)
                && id.charAt(start - 1) >= '0'
                && id.charAt(start - 1) <= '9') {
            start--;
        }
        if (start == id.length()) {
            return null;
        }
        long number = Long.parseLong(id, start, id.length(), 10);
        return new IdRange(id.substring(0, start), number, number, 1);
    }
}
