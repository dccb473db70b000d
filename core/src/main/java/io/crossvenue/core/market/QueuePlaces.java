package io.crossvenue.core.market;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * How much of other firms' size at one price is queued ahead of each of the desk's children there. A feed shows only a
 * level's total. New size joins at the back, but size that leaves may have stood anywhere, so this keeps two bounds.
 * A child that an earlier leader sent has a place that nobody saw it take, so any of the size may be ahead of it.
 */
final class QueuePlaces {
    /** Beyond this, the newest children share one upper bound. */
    private static final int BOUNDS_MAX = 64;

    private static final Place UNSEEN = new Place(0, 0);
    private static final Place FRONT = new Place(-1, 0);

    private final Map<String, Place> places = new HashMap<>(2);
    /** From each number on, the least that other firms have shown since that child joined. The values rise. */
    private final NavigableMap<Long, Long> leastShown = new TreeMap<>(Map.of(UNSEEN.number, Long.MAX_VALUE));

    /** The last of those values. Most changes of a level stay above it, and so need not touch the map. */
    private long leastSinceNewest = Long.MAX_VALUE;

    private long joined;
    private long othersSize;
    /** The sum of all the falls in other firms' size. */
    private long left;

    /** @param frontOnceLeft when {@link #left} reaches this, nothing may be ahead of the child any more */
    private record Place(long number, long frontOnceLeft) {}

    void joins(String childId, long others) {
        othersShow(others);
        if (others > 0) {
            places.put(childId, new Place(++joined, left + others));
        }
        if (leastSinceNewest < others) {
            leastShown.put(leastShown.size() < BOUNDS_MAX ? joined : leastShown.lastKey(), others);
            leastSinceNewest = others;
        }
    }

    /** An order has reached the child, so nothing is ahead of it. */
    void reached(String childId) {
        places.put(childId, FRONT);
    }

    void leaves(String childId) {
        places.remove(childId);
    }

    /** As the feed last showed it. */
    long othersSize() {
        return othersSize;
    }

    void othersShow(long others) {
        left += Math.max(0, othersSize - others);
        othersSize = others;
        if (others >= leastSinceNewest) {
            return;
        }
        long first;
        do {
            first = leastShown.pollLastEntry().getKey();
        } while (!leastShown.isEmpty() && leastShown.lastEntry().getValue() >= others);
        leastShown.put(first, others);
        leastSinceNewest = others;
    }

    long leastAhead(String childId) {
        return Math.max(0, places.getOrDefault(childId, UNSEEN).frontOnceLeft - left);
    }

    /** Of the size that other firms now show, the most that can be behind the child. */
    long mostBehind(String childId, long others) {
        long ahead = leastAhead(childId);
        return ahead > 0 ? Math.max(others, othersSize) - ahead : Long.MAX_VALUE;
    }

    /** And the least. */
    long leastBehind(String childId, long others) {
        Map.Entry<Long, Long> mostAhead = leastShown.floorEntry(places.getOrDefault(childId, UNSEEN).number);
        return Math.max(0, others - (mostAhead == null ? 0 : mostAhead.getValue()));
    }
}
