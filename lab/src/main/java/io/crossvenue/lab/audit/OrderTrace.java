package io.crossvenue.lab.audit;

import io.crossvenue.lab.audit.Parent.Child;
import java.util.List;

/**
 * When things happened to one timed {@code ioc} order, in microseconds since the epoch.
 *
 * @param book its contract and side, which are what orders compete for
 * @param ackedAt {@link #NEVER} if it was refused or went unanswered
 * @param doneAt when its trader heard its final state, or else the run's end
 * @param trips its children, in the order in which venues read them
 */
public record OrderTrace(String shard, String book, long dueAt, long ackedAt, long doneAt, List<Trip> trips) {
    public static final long NEVER = Line.NEVER;

    static OrderTrace of(Line submit, long ackedAt, long doneAt, List<Trip> trips) {
        String book = submit.contract + (submit.buy ? " buy" : " sell");
        return new OrderTrace(submit.shard, book, submit.t, ackedAt, doneAt, trips);
    }

    public boolean acknowledged() {
        return ackedAt != NEVER;
    }

    /**
     * One child's stay at its venue.
     *
     * @param endedAt when the venue ended it
     * @param answeredAt the same, unless a fault kept a message back. Then it is when the venue took the last query.
     */
    public record Trip(long readAt, long endedAt, long answeredAt) {
        static Trip of(Parent parent, Child child, long doneAt) {
            long readAt = Math.min(child.order.t, doneAt);
            long endedAt = child.done == null ? doneAt : Math.min(child.done.t, doneAt);
            if (parent.requests(Line.Kind.WITHHELD, child.order.id).isEmpty()) {
                return new Trip(readAt, endedAt, endedAt);
            }
            long[] queries = parent.requests(Line.Kind.QUERY, child.order.id).stream()
                    .mapToLong(query -> query.t)
                    .filter(t -> t >= readAt && t <= doneAt)
                    .sorted()
                    .toArray();
            if (queries.length == 0) {
                return new Trip(readAt, endedAt, endedAt);
            }
            long lastQuery = queries[queries.length - 1];
            // A child that was itself held up can reach the engine long after a query has settled it.
            return endedAt == doneAt
                    ? new Trip(readAt, readAt, lastQuery)
                    : new Trip(readAt, endedAt, Math.max(endedAt, lastQuery));
        }
    }

    /** Hears what an audit reads, for figures that the report does not hold. */
    public interface Listener {
        Listener NONE = order -> {};

        /** Comes before any order. */
        default void timed(long from, long until) {}

        void traced(OrderTrace order);
    }
}
