package io.crossvenue.lab.audit;

import io.crossvenue.lab.audit.Parent.Child;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Tells, from a venue's record, how long a child's first query rightly waited in line for that venue's limit. */
final class QueryLines {
    /** A router keeps a little under the limit, and its queries' trips vary. */
    private static final double PACE_MIN = 0.8;

    private final RunFacts run;

    /** By venue, and by when the venue took each. */
    private final Timelines<String, Query> queries = new Timelines<>();

    /** @param childReadAt {@link Line#NEVER} if its venue never got the child */
    private record Query(long t, boolean first, long childReadAt) {}

    QueryLines(RunFacts run) {
        this.run = run;
    }

    void add(Parent parent) {
        Set<String> asked = new HashSet<>();
        parent.requests.stream()
                .filter(request -> request.kind == Line.Kind.QUERY)
                .sorted(Comparator.comparingLong(query -> query.t))
                .forEach(query -> queries.add(
                        query.venue, query.t, new Query(query.t, asked.add(query.id), readAt(parent, query))));
    }

    /**
     * When a query about the child could first have reached its venue, if it was due then. It may wait only while the venue
     * gets queries at the pace of its limit, each of them the first about an older child. Call it once all are added.
     */
    long turnAt(Child child, long dueAt) {
        String venue = child.order.venue;
        long gapMax = (long) (run.venue(venue).queryGapMicros(run.shards()) / PACE_MIN);
        long turnAt = dueAt;
        List<Query> since = queries.within(venue, dueAt, dueAt + PriceExcuses.LATE_REPORT_MICROS)
                .toList();
        for (Query query : since) {
            if (query.t - turnAt > gapMax || !query.first || query.childReadAt > child.order.t) {
                break;
            }
            turnAt = query.t;
            if (query.childReadAt == child.order.t) {
                break;
            }
        }
        return turnAt;
    }

    private static long readAt(Parent parent, Line query) {
        return parent.children.stream()
                .filter(child -> child.order.id.equals(query.id))
                .mapToLong(child -> child.order.t)
                .findFirst()
                .orElse(Line.NEVER);
    }
}
