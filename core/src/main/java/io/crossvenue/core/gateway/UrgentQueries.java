package io.crossvenue.core.gateway;

import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The children whose orders wait for a query. Those that the venue has acknowledged take turns with the others. One answer
 * tells all about such a child, so it must not wait behind a crowd of lost ones, which no answer may ever settle.
 */
final class UrgentQueries {
    private final Set<ChildWatch> acknowledged = new LinkedHashSet<>();
    private final Set<ChildWatch> unacknowledged = new LinkedHashSet<>();
    private boolean acknowledgedWentLast;

    void add(ChildWatch watch) {
        (watch.acknowledged ? acknowledged : unacknowledged).add(watch);
    }

    ChildWatch takeNext() {
        acknowledgedWentLast = unacknowledged.isEmpty() || (!acknowledgedWentLast && !acknowledged.isEmpty());
        Iterator<ChildWatch> oldestFirst = (acknowledgedWentLast ? acknowledged : unacknowledged).iterator();
        ChildWatch next = oldestFirst.next();
        oldestFirst.remove();
        return next;
    }

    boolean contains(ChildWatch watch) {
        return acknowledged.contains(watch) || unacknowledged.contains(watch);
    }

    void remove(ChildWatch watch) {
        acknowledged.remove(watch);
        unacknowledged.remove(watch);
    }

    void clear() {
        acknowledged.clear();
        unacknowledged.clear();
    }

    int size() {
        return acknowledged.size() + unacknowledged.size();
    }

    boolean isEmpty() {
        return size() == 0;
    }

    Stream<ChildWatch> stream() {
        return Stream.concat(acknowledged.stream(), unacknowledged.stream());
    }
}
