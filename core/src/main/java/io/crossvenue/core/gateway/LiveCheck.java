package io.crossvenue.core.gateway;

import io.crossvenue.core.Time;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.venue.VenueOrder;
import io.crossvenue.core.venue.VenueReport;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Asks a venue afresh whether it still works a child, before an operator may settle it. An answer may be late, lost or
 * refused, so the venue's last word stands for as long as the venue is within reach.
 */
public final class LiveCheck {
    private static final long ASK_EVERY_NS = 250 * Time.MILLIS;

    /** The operator's call has not timed out by then. */
    private static final long PATIENCE_NS = 3_000 * Time.MILLIS;

    /** A venue is out of reach once it has been logged out and silent for this long. A new leader has logged on by then. */
    private static final long OUT_OF_REACH_NS = 2_500 * Time.MILLIS;

    /** Until a child is this old, its acknowledgement may only be late. */
    private static final long LATE_ACKNOWLEDGEMENT_MICROS = 10_000_000;

    private final Time time;
    private final StatusPoller poller;
    private final List<Check> checks = new ArrayList<>();
    private long contactNs;

    /** What stands in the way of a settlement. */
    public enum Obstacle {
        NONE,
        /** The venue has answered that the child is live, or its answer is from before the child's acknowledgement. */
        LIVE,
        /** The venue is within reach and has not answered, and its last word was that the child is live. */
        LAST_SEEN_LIVE,
        /** The venue is within reach, and has had too little time to say anything of the child. */
        TOO_SOON
    }

    private static final class Check {
        final VenueOrder venueOrder;
        final Supplier<@Nullable Child> child;
        final Consumer<Obstacle> then;
        Time.Alarm alarm = Time.Alarm.NONE;

        Check(VenueOrder venueOrder, Supplier<@Nullable Child> child, Consumer<Obstacle> then) {
            this.venueOrder = venueOrder;
            this.child = child;
            this.then = then;
        }
    }

    LiveCheck(Time time, StatusPoller poller) {
        this.time = time;
        this.poller = poller;
        // An earlier leader may have heard from the venue a moment ago.
        contactNs = time.nowNs();
    }

    /** {@code child} gives it as the ledger holds it at the time, or null once its order has left memory. */
    public void ask(VenueOrder venueOrder, Supplier<@Nullable Child> child, Consumer<Obstacle> then) {
        Check check = new Check(venueOrder, child, then);
        checks.add(check);
        round(check, time.nowNs() + PATIENCE_NS);
    }

    /** The venue has sent something, if only a heartbeat. */
    void contact() {
        contactNs = time.nowNs();
    }

    void heard(VenueReport report) {
        if (checks.isEmpty()) {
            return;
        }
        for (Check check : List.copyOf(checks)) {
            if (!check.venueOrder.childId().equals(report.childId())) {
                continue;
            }
            Child child = check.child.get();
            if (child == null || child.state().ended()) {
                end(check, Obstacle.NONE);
            } else if (report instanceof VenueReport.Found found && found.state() == ChildState.WORKING) {
                end(check, Obstacle.LIVE);
            } else if (report instanceof VenueReport.NotFound answer) {
                notFound(check, child, answer);
            }
        }
    }

    /** An answer that is late, or from a status store that lags, may hold for a time before the venue had the child. */
    private void notFound(Check check, Child child, VenueReport.NotFound answer) {
        boolean live = child.state() == ChildState.WORKING;
        long answerAgeMicros = poller.timing.venueMicros(time.nowNs()) - answer.asOfMicros();
        if (answerAgeMicros <= time.wallMicros() - (live ? child.acknowledgedAtMicros() : child.createdAtMicros())) {
            end(check, Obstacle.NONE);
        } else if (live) {
            end(check, Obstacle.LIVE);
        }
    }

    private void round(Check check, long deadlineNs) {
        Child child = check.child.get();
        if (child == null || child.settled() || outOfReach(child)) {
            end(check, Obstacle.NONE);
            return;
        }
        if (time.nowNs() - deadlineNs >= 0) {
            end(check, unanswered(child));
            return;
        }
        ChildWatch watch = poller.watch(child.id());
        boolean written = watch == null || watch.boundTo == null;
        if (written) {
            poller.askAside(check.venueOrder, queryId -> 0);
        }
        check.alarm = time.after(ASK_EVERY_NS, () -> round(check, deadlineNs));
    }

    private boolean outOfReach(Child child) {
        return poller.session() == null
                && (child.state() == ChildState.WORKING
                        ? time.nowNs() - contactNs >= OUT_OF_REACH_NS
                        : poller.health.availability() == Availability.AWAY);
    }

    private Obstacle unanswered(Child child) {
        if (child.state() == ChildState.WORKING) {
            return Obstacle.LAST_SEEN_LIVE;
        }
        boolean young = time.wallMicros() - child.createdAtMicros() < LATE_ACKNOWLEDGEMENT_MICROS;
        return child.state() == ChildState.PENDING && young ? Obstacle.TOO_SOON : Obstacle.NONE;
    }

    private void end(Check check, Obstacle obstacle) {
        checks.remove(check);
        check.alarm.cancel();
        check.then.accept(obstacle);
    }
}
