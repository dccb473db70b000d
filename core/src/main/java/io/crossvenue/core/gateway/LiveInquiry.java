package io.crossvenue.core.gateway;

import io.crossvenue.core.Time;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.venue.VenueReport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Asks a venue afresh whether it still works a child, before an operator may settle it. An answer may be late, lost or
 * refused, so the venue's last word stands for as long as the venue is within reach.
 */
public final class LiveInquiry extends SideInquiry {
    private static final long ASK_EVERY_NS = 250 * Time.MILLIS;

    /** The operator's call waits this much longer than other calls do. */
    public static final long PATIENCE_NS = 3_000 * Time.MILLIS;

    /** A venue is out of reach once it has been logged out and silent for this long. A new leader has logged on by then. */
    private static final long OUT_OF_REACH_NS = 2_500 * Time.MILLIS;

    /** Until a child is this old, its acknowledgement may only be late. */
    private static final long LATE_ACKNOWLEDGEMENT_MICROS = 10_000_000;

    private final Time time;
    private final StatusPoller poller;
    private final Supplier<@Nullable Child> held;
    private final Consumer<Obstacle> then;
    private final long deadlineNs;
    private boolean answersTooOld;

    /** What stands in the way of a settlement. */
    public enum Obstacle {
        NONE,
        /** The venue has answered that the child is live, or its answer is from before the child's acknowledgement. */
        LIVE,
        /** The venue is within reach and has not answered, and its last word was that the child is live. */
        LAST_SEEN_LIVE,
        /** The venue is within reach, and has had too little time to say anything of the child. */
        TOO_SOON,
        /** The venue's answers hold only for a time before the child could have reached it. */
        ANSWERS_TOO_OLD
    }

    LiveInquiry(
            Time time,
            StatusPoller poller,
            Terms terms,
            Child child,
            Supplier<@Nullable Child> held,
            Consumer<Obstacle> then) {
        super(terms, child);
        this.time = time;
        this.poller = poller;
        this.held = held;
        this.then = then;
        deadlineNs = time.nowNs() + PATIENCE_NS;
    }

    @Override
    boolean goesOn() {
        Child child = held.get();
        if (child == null || child.settled() || outOfReach(child)) {
            end(Obstacle.NONE);
            return false;
        } else if (time.nowNs() - deadlineNs >= 0) {
            end(unanswered(child));
            return false;
        }
        return true;
    }

    @Override
    boolean cancels() {
        return false;
    }

    @Override
    long delayNs() {
        return ASK_EVERY_NS;
    }

    @Override
    void heard(VenueReport report) {
        Child child = held.get();
        if (child == null || (child.state().ended() && !liveAfterEnd())) {
            end(Obstacle.NONE);
        } else if (report instanceof VenueReport.Found found && found.state() == ChildState.WORKING) {
            end(Obstacle.LIVE);
        } else if (report instanceof VenueReport.Found found
                && found.queryId() != 0
                && found.state().endedByVenue()) {
            end(Obstacle.NONE); // The ledger lacks this end only if the leader has failed on it.
        } else if (report instanceof VenueReport.NotFound answer) {
            notFound(child, answer);
        }
    }

    /** An answer that is late, or from a status store that lags, may hold for a time before the venue had the child. */
    private void notFound(Child child, VenueReport.NotFound answer) {
        boolean live = lastSeenLive(child);
        long answerAgeMicros = poller.timing.venueMicros(time.nowNs()) - answer.asOfMicros();
        if (live) {
            end(answerAgeMicros <= time.wallMicros() - child.acknowledgedAtMicros() ? Obstacle.NONE : Obstacle.LIVE);
        } else if (predatesArrival(answerAgeMicros, time.wallMicros())) {
            answersTooOld = true;
        } else {
            end(Obstacle.NONE);
        }
    }

    private boolean liveAfterEnd() {
        ChildWatch watch = poller.watch(venueOrder.childId());
        return watch != null && watch.liveAfterEnd;
    }

    private boolean lastSeenLive(Child child) {
        return child.state() == ChildState.WORKING || liveAfterEnd();
    }

    private boolean outOfReach(Child child) {
        return poller.session() == null
                && (lastSeenLive(child)
                        ? time.nowNs() - poller.contactNs >= OUT_OF_REACH_NS
                        : poller.health.availability() == Availability.AWAY);
    }

    private Obstacle unanswered(Child child) {
        if (lastSeenLive(child)) {
            return Obstacle.LAST_SEEN_LIVE;
        }
        boolean young = time.wallMicros() - child.createdAtMicros() < LATE_ACKNOWLEDGEMENT_MICROS;
        if (child.state() == ChildState.PENDING && young) {
            return Obstacle.TOO_SOON;
        }
        return answersTooOld ? Obstacle.ANSWERS_TOO_OLD : Obstacle.NONE;
    }

    private void end(Obstacle obstacle) {
        poller.sideInquiries.close(this);
        then.accept(obstacle);
    }
}
