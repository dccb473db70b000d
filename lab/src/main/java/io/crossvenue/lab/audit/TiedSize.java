package io.crossvenue.lab.audit;

import io.crossvenue.lab.audit.Parent.Child;
import java.util.List;

/**
 * The size of one order that was out with its children until it was too late to reach some other venue. A child's size
 * cannot be sent again until its venue has told of its end, since that might overfill the order.
 */
final class TiedSize {

    private final RunFacts run;
    private final QueryLines queries;
    private final Parent parent;
    private final long lastSendAt;

    /** {@code other} is the venue that the size did not go to. */
    TiedSize(RunFacts run, QueryLines queries, Parent parent, Line submit, VenueFacts other) {
        this.queries = queries;
        this.run = run;
        this.parent = parent;
        long until = submit.workFor == Line.NEVER ? submit.ackedAt + submit.worksFor() : submit.tradesUntil();
        lastSendAt = until - other.roundTripMicros();
    }

    /** Whether the child left when the other venue could no longer be reached. */
    boolean sentTooLate(Child child) {
        return child.sentAt() > lastSendAt;
    }

    /**
     * The children that left in time and gave size back too late.
     *
     * @param endedShort an order that ended short is not excused for going back, after a miss, to a venue whose usual trip it had no time for
     */
    List<Child> children(boolean endedShort) {
        return parent.children.stream()
                .filter(child -> child.filled < child.size && !sentTooLate(child) && toldAt(child) >= lastSendAt)
                .filter(child -> heldUp(child) || (endedShort ? !followsAMiss(child) : !missedTwiceBefore(child)))
                .toList();
    }

    /** A child that filled whole gave no cause to doubt its venue. */
    private boolean followsAMiss(Child child) {
        return parent.children.stream()
                .anyMatch(other -> other.order.venue.equals(child.order.venue)
                        && other.filled < other.size
                        && endedAt(other) < child.sentAt());
    }

    /** An offer on which two children have found nothing is no reason to give up the last chance of another. */
    private boolean missedTwiceBefore(Child child) {
        return parent.children.stream()
                        .filter(other -> other.order.venue.equals(child.order.venue)
                                && other.order.price == child.order.price
                                && other.filled == 0
                                && endedAt(other) < child.sentAt())
                        .count()
                >= 2;
    }

    private boolean heldUp(Child child) {
        return toldAt(child) - child.sentAt() > run.venue(child.order.venue).roundTripMicros();
    }

    /** When word of its end left its venue. A router that was slow to ask gets no more time than prompt queries would take. */
    private long toldAt(Child child) {
        VenueFacts venue = run.venue(child.order.venue);
        Line done = child.done;
        if (done == null) {
            return Spans.FOR_EVER;
        } else if (done.status.equals("lost")) {
            // A deadline venue can rule a child out only after its last time of entry, which must allow for a round
            // trip.
            long roundTrips = venue.hasDeadlines() ? 2 : 1;
            return child.order.t + venue.statusLagAt(child.order.t) + roundTrips * venue.roundTripMicros();
        } else if (done.reason.equals("unavailable")) {
            // That reject leaves the outcome open, so only a query can tell.
            return queries.turnAt(child, done.t + venue.statusLagAt(done.t)) + venue.roundTripMicros();
        }
        long withheld = parent.requests(Line.Kind.WITHHELD, child.order.id).size();
        long ifAskedPromptly = done.t + (1 + 2 * withheld) * venue.answerMicros();
        return child.answeredAt == Long.MAX_VALUE
                ? done.t
                : Math.max(done.t, Math.min(child.answeredAt, ifAskedPromptly));
    }

    private static long endedAt(Child child) {
        return child.done == null ? Spans.FOR_EVER : child.done.t;
    }
}
