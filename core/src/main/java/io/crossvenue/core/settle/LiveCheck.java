package io.crossvenue.core.settle;

import io.crossvenue.core.Time;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.venue.VenueOrder;
import io.crossvenue.core.venue.VenueReport;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Asks a venue afresh whether it still works a child, before an operator may settle it. */
public final class LiveCheck {
    private static final long ASK_EVERY_NS = 250 * Time.MILLIS;
    private static final int QUERIES_MAX = 6;

    /** A new leader has had time to log on by then, and the operator's call has not yet timed out. */
    private static final long PATIENCE_NS = 3_000 * Time.MILLIS;

    private final Time time;
    private final StatusPoller poller;
    private final List<Check> checks = new ArrayList<>();

    private static final class Check {
        final VenueOrder venueOrder;
        final Child child;
        final Consumer<Boolean> then;
        int queries;
        Time.Alarm alarm = Time.Alarm.NONE;

        Check(VenueOrder venueOrder, Child child, Consumer<Boolean> then) {
            this.venueOrder = venueOrder;
            this.child = child;
            this.then = then;
        }
    }

    LiveCheck(Time time, StatusPoller poller) {
        this.time = time;
        this.poller = poller;
    }

    /** Tells whether the venue reports the child as live. One that is out of reach or stays silent does not. */
    public void ask(VenueOrder venueOrder, Child child, Consumer<Boolean> then) {
        Check check = new Check(venueOrder, child, then);
        checks.add(check);
        round(check, time.nowNs() + PATIENCE_NS);
    }

    void heard(VenueReport report) {
        for (Check check : List.copyOf(checks)) {
            if (!check.child.id().equals(report.childId())) {
                continue;
            }
            if (report instanceof VenueReport.Found found && found.state() != ChildState.PENDING) {
                end(check, found.state() == ChildState.WORKING);
            } else if (report instanceof VenueReport.NotFound answer) {
                // A status store that lags has not yet heard of a child that the venue acknowledged a moment ago.
                long acknowledged = check.child.acknowledgedAtMicros();
                long lagMicros = answer.atMicros() - answer.asOfMicros();
                end(check, acknowledged != 0 && lagMicros > 0 && time.wallMicros() - acknowledged <= lagMicros);
            }
        }
    }

    private void round(Check check, long deadlineNs) {
        boolean away = poller.session() == null && poller.health.availability() == Availability.AWAY;
        if (away || check.queries >= QUERIES_MAX || time.nowNs() - deadlineNs >= 0) {
            end(check, false);
            return;
        }
        ChildWatch watch = poller.watch(check.child.id());
        boolean written = watch == null || watch.boundTo == null;
        if (written) {
            poller.askAside(check.venueOrder, queryId -> {
                check.queries++;
                return 0;
            });
        }
        check.alarm = time.after(ASK_EVERY_NS, () -> round(check, deadlineNs));
    }

    private void end(Check check, boolean live) {
        checks.remove(check);
        check.alarm.cancel();
        check.then.accept(live);
    }
}
