package io.crossvenue.core.gateway;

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
    private static final long DELAY_MIN_NS = 250 * Time.MILLIS;
    private static final long DELAY_MAX_NS = 30_000 * Time.MILLIS;

    /** The delay is this many times shorter than the time for which we have been asking. */
    private static final int DELAY_DIVISOR = 10;

    private final Time time;
    private final StatusPoller poller;
    private final Map<String, Poll> polls = new LinkedHashMap<>();

    /** Whoever wants a child chased. */
    public interface Owner {
        boolean stillWanted();

        /** The venue does not have the child, and can no longer take it. */
        void neverArrived();

        /** The venue did not have the child after it had refused its cancel, but cannot rule out that it is on its way. */
        void notFound();
    }

    private static final class Poll {
        final VenueOrder venueOrder;
        final Owner owner;
        final FillCursor fills = new FillCursor();
        long sinceNs;
        long firstQueryId = Long.MAX_VALUE;
        long queryId;

        /** On the venue's clock. */
        long cancelRefusedMicros = Long.MAX_VALUE;

        Time.Alarm alarm = Time.Alarm.NONE;

        Poll(VenueOrder venueOrder, Owner owner) {
            this.venueOrder = venueOrder;
            this.owner = owner;
        }
    }

    StrayPoller(Time time, StatusPoller poller) {
        this.time = time;
        this.poller = poller;
    }

    public void poll(VenueOrder child, Owner owner) {
        Poll poll = new Poll(child, owner);
        if (polls.putIfAbsent(child.childId(), poll) == null) {
            restart(poll);
        }
    }

    void connected() {
        polls.values().stream().toList().forEach(this::restart);
    }

    void heard(VenueReport report, Finality finality) {
        Poll poll = polls.get(report.childId());
        if (poll == null) {
            return;
        }
        if (report instanceof VenueReport.Found found) {
            boolean live = found.state() == ChildState.WORKING;
            poll.cancelRefusedMicros = live ? Long.MAX_VALUE : poll.cancelRefusedMicros;
            if (live && found.queryId() == 0) {
                restart(poll);
            } else if (poll.fills.heard(found) || live) {
                poll.sinceNs = time.nowNs();
            }
        } else if (report instanceof VenueReport.NotFound answer) {
            notFound(poll, answer, finality);
        } else if (report instanceof VenueReport.Unclear reply
                && reply.about() == VenueReport.About.CANCEL
                && reply.trouble() == VenueReport.Trouble.NONE) {
            poll.cancelRefusedMicros = Math.min(poll.cancelRefusedMicros, reply.atMicros());
        }
    }

    private void notFound(Poll poll, VenueReport.NotFound answer, Finality finality) {
        if (answer.queryId() < poll.firstQueryId || answer.queryId() > poll.queryId) {
            return;
        }
        if (poll.venueOrder.cannotArrive(answer.asOfMicros(), finality, poller.guarantees())) {
            poll.owner.neverArrived();
        } else if (!poll.venueOrder.cannotArrive(Long.MAX_VALUE, finality, poller.guarantees())
                && answer.asOfMicros() >= poll.cancelRefusedMicros) {
            poll.owner.notFound();
        }
    }

    private void restart(Poll poll) {
        poll.sinceNs = time.nowNs();
        poll.alarm.cancel();
        round(poll, true);
    }

    /** Cancels go first and could take all of a venue's messages, so none is repeated while the last query waits to leave. */
    private void round(Poll poll, boolean first) {
        VenueOrder venueOrder = poll.venueOrder;
        if (!poll.owner.stillWanted()) {
            polls.remove(venueOrder.childId());
            return;
        }
        VenueConnection session = poller.session();
        long delayNs = (time.nowNs() - poll.sinceNs) / DELAY_DIVISOR;
        if (session != null && (first || !poller.scheduler.waitsToAskAside(venueOrder))) {
            poller.scheduler.cancelStray(venueOrder.childId(), () -> session.cancel(venueOrder));
            poller.askAside(venueOrder, queryId -> {
                poll.firstQueryId = Math.min(poll.firstQueryId, queryId);
                poll.queryId = queryId;
                return poll.fills.ask(queryId);
            });
        }
        // By the median: a few held-up replies must not put every try off while an order may show too few fills.
        long leastNs = DELAY_MIN_NS + 2 * poller.timing.roundTripNs(0.5);
        poll.alarm = time.after(Math.min(Math.max(leastNs, delayNs), DELAY_MAX_NS), () -> round(poll, false));
    }
}
