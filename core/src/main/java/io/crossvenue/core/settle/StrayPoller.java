package io.crossvenue.core.settle;

import io.crossvenue.core.Time;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.venue.VenueConnection;
import io.crossvenue.core.venue.VenueOrder;
import io.crossvenue.core.venue.VenueReport;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Cancels and asks about the children that have ended in our books without their venue's word. Nobody waits for the
 * answers, so it asks less and less often.
 */
public final class StrayPoller {
    private static final long PAUSE_MIN_NS = 250 * Time.MILLIS;
    private static final long PAUSE_MAX_NS = 30_000 * Time.MILLIS;

    /** The pause is this many times shorter than the time for which we have been asking. */
    private static final int PAUSE_DIVISOR = 10;

    private final Time time;
    private final StatusPoller chaser;
    private final Map<String, Chase> chases = new LinkedHashMap<>();

    /** Whoever wants a child chased. */
    public interface Owner {
        boolean stillWanted();

        /** The venue does not have the child, and can no longer take it. */
        void neverArrived();
    }

    private static final class Chase {
        final VenueOrder ticket;
        final Owner owner;
        final FillCursor fills = new FillCursor();
        long sinceNs;
        long queryId;
        Time.Alarm alarm = Time.Alarm.NONE;

        Chase(VenueOrder ticket, Owner owner) {
            this.ticket = ticket;
            this.owner = owner;
        }
    }

    StrayPoller(Time time, StatusPoller chaser) {
        this.time = time;
        this.chaser = chaser;
    }

    public void chase(VenueOrder child, Owner owner) {
        Chase chase = new Chase(child, owner);
        if (chases.putIfAbsent(child.childId(), chase) == null) {
            restart(chase);
        }
    }

    void connected() {
        chases.values().stream().toList().forEach(this::restart);
    }

    void heard(VenueReport report, Finality finality) {
        Chase chase = chases.get(report.childId());
        if (chase == null) {
            return;
        }
        if (report instanceof VenueReport.Found found) {
            boolean live = found.state() == ChildState.WORKING;
            if (live && found.queryId() == 0) {
                restart(chase);
            } else if (chase.fills.heard(found) || live) {
                chase.sinceNs = time.nowNs();
            }
        } else if (report instanceof VenueReport.NotFound answer
                && answer.queryId() == chase.queryId
                && chase.ticket.cannotArrive(answer.asOfMicros(), finality, chaser.guarantees())) {
            chase.owner.neverArrived();
        }
    }

    private void restart(Chase chase) {
        chase.sinceNs = time.nowNs();
        chase.alarm.cancel();
        round(chase);
    }

    private void round(Chase chase) {
        VenueOrder ticket = chase.ticket;
        if (!chase.owner.stillWanted()) {
            chases.remove(ticket.childId());
            return;
        }
        VenueConnection line = chaser.line();
        long pauseNs = (time.nowNs() - chase.sinceNs) / PAUSE_DIVISOR;
        if (line != null) {
            chaser.outbox.cancelStray(ticket.childId(), () -> line.cancel(ticket));
            chaser.askAside(ticket, queryId -> {
                chase.queryId = queryId;
                return chase.fills.ask(queryId);
            });
        }
        long leastNs = PAUSE_MIN_NS + 2 * chaser.timing.roundTripNs(0.9);
        chase.alarm = time.after(Math.min(Math.max(leastNs, pauseNs), PAUSE_MAX_NS), () -> round(chase));
    }
}
