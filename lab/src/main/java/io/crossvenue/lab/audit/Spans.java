package io.crossvenue.lab.audit;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A set of times, kept as spans that do not touch. Each includes its start and not its end. */
public final class Spans {
    /** As an end. It leaves room for adding to it. */
    static final long FOR_EVER = Long.MAX_VALUE / 2;

    private final NavigableMap<Long, Long> ends = new TreeMap<>();

    static Spans of(long from, long until) {
        return new Spans().add(from, until);
    }

    public Spans add(long from, long until) {
        if (from < until) {
            Map.Entry<Long, Long> before = ends.floorEntry(from);
            long start = before != null && before.getValue() >= from ? before.getKey() : from;
            NavigableMap<Long, Long> joined = ends.subMap(start, true, until, true);
            long end = joined.isEmpty()
                    ? until
                    : Math.max(until, joined.lastEntry().getValue());
            joined.clear();
            ends.put(start, end);
        }
        return this;
    }

    /** The times that are in this and not in the other. */
    Spans without(Spans other) {
        Spans left = new Spans();
        ends.forEach((from, until) -> {
            long next = from;
            for (Map.Entry<Long, Long> gap : other.around(from, until).entrySet()) {
                left.add(next, gap.getKey());
                next = Math.max(next, gap.getValue());
            }
            left.add(next, until);
        });
        return left;
    }

    /** Each span without its first so many microseconds. */
    Spans begunLater(long micros) {
        Spans later = new Spans();
        ends.forEach((from, until) -> later.add(from + micros, until));
        return later;
    }

    /** Each span from its first moment that is not in the other. */
    Spans fromFirstGapIn(Spans other) {
        Spans rest = new Spans();
        ends.forEach((from, until) -> rest.add(of(from, until).without(other).start(), until));
        return rest;
    }

    /** It is {@link #FOR_EVER} if this is empty. */
    long start() {
        return ends.isEmpty() ? FOR_EVER : ends.firstKey();
    }

    /** It is 0 if this is empty. */
    long end() {
        return ends.isEmpty() ? 0 : ends.lastEntry().getValue();
    }

    /** The whole of each span that has a part between those times. */
    Spans meeting(long from, long until) {
        Spans whole = new Spans();
        around(from, until).forEach((start, end) -> whole.add(start, end > from ? end : start));
        return whole;
    }

    /** How much time is in both. */
    long shared(Spans other) {
        return length() - without(other).length();
    }

    boolean meets(long from, long until) {
        return within(from, until) > 0;
    }

    /** How much of this lies between those times. */
    public long within(long from, long until) {
        return of(from, until).shared(this);
    }

    long length() {
        return ends.entrySet().stream()
                .mapToLong(span -> span.getValue() - span.getKey())
                .sum();
    }

    private NavigableMap<Long, Long> around(long from, long until) {
        Long before = ends.floorKey(from);
        return ends.subMap(before == null ? from : before, true, until, false);
    }
}
