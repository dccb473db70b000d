package io.crossvenue.core.gateway;

import io.crossvenue.core.Time;
import io.crossvenue.core.venue.VenueConnection;
import io.crossvenue.core.venue.VenueOrder;
import org.jspecify.annotations.Nullable;

/**
 * Times a query to a quiet venue whose last trips were slow. Short orders leave such a venue out, so no child would
 * show that it has become quicker. It asks about the child that was timed last, and for none of its fills.
 */
final class TripProbe {
    private static final long EVERY_NS = 500 * Time.MILLIS;

    private final Time time;
    private final StatusPoller poller;
    private @Nullable VenueOrder subject;
    private long queryId;
    private long askedNs;

    TripProbe(Time time, StatusPoller poller) {
        this.time = time;
        this.poller = poller;
    }

    /** The venue has just replied to a message about the child that left at that time. */
    void timed(VenueOrder child, long sentNs) {
        if (subject == null) {
            time.after(EVERY_NS, this::ask);
        }
        subject = child;
        poller.timing.roundTrip(sentNs, time.nowNs());
    }

    void answered(long answeredId) {
        if (answeredId == queryId) {
            poller.timing.probed(time.nowNs() - askedNs);
        }
    }

    private void ask() {
        long now = time.nowNs();
        VenueConnection session = poller.session();
        // An answer that takes longer than the trip already known could show nothing.
        boolean awaited = queryId != 0 && now - askedNs < poller.timing.tripToBeatNs(now);
        if (session != null
                && subject != null
                && !awaited
                && poller.timing.slowAndQuiet(now, EVERY_NS)
                && poller.scheduler.queries.takeSpareQuery()) {
            queryId = poller.newQueryId();
            askedNs = now;
            session.query(subject, queryId, subject.sizeHundredths());
        }
        time.after(EVERY_NS, this::ask);
    }
}
