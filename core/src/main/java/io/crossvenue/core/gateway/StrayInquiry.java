package io.crossvenue.core.gateway;

import io.crossvenue.core.Time;
import io.crossvenue.core.correction.Stray;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.venue.VenueReport;

/**
 * Cancels and asks about a child that has ended in our books without its venue's word. Nobody waits for the
 * answers, so it asks less and less often.
 */
public final class StrayInquiry extends SideInquiry {
    private static final long DELAY_MIN_NS = 250 * Time.MILLIS;
    private static final long DELAY_MAX_NS = 30_000 * Time.MILLIS;

    /** The delay is this many times shorter than the time for which we have been asking. */
    private static final int DELAY_DIVISOR = 10;

    private final Time time;
    private final StatusPoller poller;
    private final Owner owner;
    private long sinceNs;
    private boolean mayRest = true;

    /** On the venue's clock. */
    private long cancelRefusedMicros = Long.MAX_VALUE;

    /** Whoever wants a child chased. */
    public interface Owner {
        boolean stillWanted();

        /** The venue does not have the child, and can no longer take it. */
        void neverArrived();

        /** The venue did not have the child after it had refused its cancel or closed its fence, but cannot prove that it never will. */
        void notFound();
    }

    StrayInquiry(Time time, StatusPoller poller, Stray stray, Owner owner) {
        super(stray.terms(), stray.child());
        this.time = time;
        this.poller = poller;
        this.owner = owner;
        sinceNs = time.nowNs();
    }

    @Override
    boolean goesOn() {
        boolean wanted = owner.stillWanted();
        if (!wanted) {
            poller.sideInquiries.close(this);
        }
        return wanted;
    }

    @Override
    boolean cancels() {
        return true;
    }

    @Override
    long delayNs() {
        // By the median: a few held-up replies must not put every try off while an order may show too few fills.
        long leastNs = DELAY_MIN_NS + 2 * poller.timing.roundTripNs(0.5);
        return Math.min(Math.max(leastNs, (time.nowNs() - sinceNs) / DELAY_DIVISOR), DELAY_MAX_NS);
    }

    @Override
    boolean mayRest() {
        return mayRest;
    }

    @Override
    void connected() {
        restart();
    }

    @Override
    void heard(VenueReport report) {
        if (report instanceof VenueReport.Found found) {
            boolean live = found.state() == ChildState.WORKING;
            mayRest = live;
            cancelRefusedMicros = live ? Long.MAX_VALUE : cancelRefusedMicros;
            if (live && found.queryId() == 0) {
                restart();
            } else if (fills.heard(found) || live) {
                sinceNs = time.nowNs();
            }
        } else if (report instanceof VenueReport.NotFound answer && covers(answer.queryId())) {
            mayRest = false;
            notFound(answer);
        } else if (report instanceof VenueReport.Unclear reply
                && reply.about() == VenueReport.About.CANCEL
                && reply.trouble() == VenueReport.Trouble.NONE) {
            cancelRefusedMicros = Math.min(cancelRefusedMicros, reply.atMicros());
        }
    }

    private void notFound(VenueReport.NotFound answer) {
        if (poller.finality.cannotArrive(this, answer.asOfMicros())) {
            owner.neverArrived();
        } else if (!poller.finality.cannotArrive(this, Long.MAX_VALUE)
                && (answer.fenced() || answer.asOfMicros() >= cancelRefusedMicros)) {
            owner.notFound();
        }
    }

    private void restart() {
        sinceNs = time.nowNs();
        poller.sideInquiries.askAfresh(this);
    }
}
