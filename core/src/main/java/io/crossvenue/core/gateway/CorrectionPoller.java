package io.crossvenue.core.gateway;

import io.crossvenue.core.Time;
import io.crossvenue.core.venue.CorrectionPage;
import io.crossvenue.core.venue.VenueConnection;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads a venue's list of corrections, slowly and all day. A finished child is never asked about again, so nothing else
 * would find a bust whose report was lost.
 */
public final class CorrectionPoller {
    private static final long EVERY_NS = 2_000 * Time.MILLIS;
    private static final long UNANSWERED_NS = 500 * Time.MILLIS;

    /** After a page that may not be the last. */
    private static final long SOON_NS = 50 * Time.MILLIS;

    private final Time time;
    private final StatusPoller poller;
    private @Nullable Reader reader;
    private Time.Alarm alarm = Time.Alarm.NONE;
    private String requestId = "";
    private String askedAfter = "";

    /** The latest question whose answer had an impossible entry. */
    private String spoiledId = "";

    /** Where this leader last found the list to end. */
    private @Nullable String end;

    /** Takes the pages, and remembers where it is. */
    public interface Reader {
        String cursor();

        boolean quarantined();

        /** Runs the task once it has taken in the whole page and moved its cursor, and never if it could not. */
        void read(CorrectionPage page, Runnable done);
    }

    CorrectionPoller(Time time, StatusPoller poller) {
        this.time = time;
        this.poller = poller;
    }

    public void start(Reader pages) {
        reader = pages;
        pollAfter(EVERY_NS);
    }

    /** Whether this leader has taken in the whole list as it lately stood, or the venue has none. */
    public boolean caughtUp() {
        VenueConnection session = poller.session();
        return (session != null && !session.guarantees().reportsBusts())
                || (reader != null && reader.cursor().equals(end));
    }

    void received(CorrectionPage page) {
        boolean last = page.reports().isEmpty();
        read(page, () -> {
            end = last ? page.cursor() : null;
            pollAfter(last ? EVERY_NS : SOON_NS);
        });
    }

    /**
     * The page has lost an impossible entry, so it is asked for again. It is passed only if it is still so once an operator
     * has lifted its quarantine, or one entry could close the venue for good.
     */
    void receivedInPart(CorrectionPage page) {
        if (reader == null || !page.requestId().equals(requestId)) {
            return;
        }
        if (requestId.equals(spoiledId) && !reader.quarantined()) {
            received(page);
        } else {
            spoiledId = requestId;
            read(new CorrectionPage(requestId, page.atMicros(), page.reports(), askedAfter), () -> pollAfter(EVERY_NS));
        }
    }

    private void read(CorrectionPage page, Runnable done) {
        if (reader != null
                && page.requestId().equals(requestId)
                && reader.cursor().equals(askedAfter)) {
            reader.read(page, done);
        }
    }

    private void poll() {
        VenueConnection session = poller.session();
        if (session == null || !session.guarantees().reportsBusts()) {
            pollAfter(UNANSWERED_NS);
        } else {
            pollAfter(EVERY_NS); // The request is dropped if the session ends first.
            poller.scheduler.queries.page(this, false, () -> send(session));
        }
    }

    private void send(VenueConnection session) {
        String cursor = Objects.requireNonNull(reader).cursor();
        // The same question keeps its id, so that an answer which comes late is still of use.
        if (requestId.isEmpty() || !askedAfter.equals(cursor)) {
            requestId = "C" + poller.newQueryId();
            askedAfter = cursor;
        }
        session.corrections(requestId, cursor);
        pollAfter(UNANSWERED_NS);
    }

    private void pollAfter(long delayNs) {
        alarm.cancel();
        alarm = time.after(delayNs, this::poll);
    }
}
