package io.crossvenue.core.settle;

import io.crossvenue.core.Time;
import io.crossvenue.core.venue.ListedChild;
import io.crossvenue.core.venue.StatusPage;
import io.crossvenue.core.venue.VenueConnection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads a venue's list of this session's children, a page at a time and within the message limits. It asks for a page
 * until it comes, and begins the list again on a new connection. It concludes nothing.
 */
public final class MassStatus {
    private static final long ASK_AGAIN_NS = 50 * Time.MILLIS;
    private static final int DOUBLINGS_MAX = 4;

    private final Time time;
    private final StatusPoller poller;
    private @Nullable Reader reader;

    /** Of the page that is awaited; empty if none is. */
    private String requestId = "";

    private Time.Alarm alarm = Time.Alarm.NONE;
    private long requests;
    private long firstLogonMicros = Long.MAX_VALUE;
    private long sinceMicros;
    private long asOfMicros;

    /** Reads one list. */
    public interface Reader {
        /** Children that ended at this time or later are listed besides the open ones. Both times are the venue's. */
        long sinceMicros(long venueMicros);

        /** Whether pages go ahead of status queries. Otherwise they use only messages that can be spared. */
        boolean urgent();

        /** The list goes on once {@code next} has been run. A child may come more than once. */
        void page(List<ListedChild> children, Runnable next);

        /** The venue gives no lists on this connection. The list is read if it does on a later one. */
        void unavailable(long venueMicros);

        /** Whether to leave the rest of the list unread. A venue lists its open children first. */
        default boolean enough() {
            return false;
        }

        /**
         * Every child that had reached the venue by this time has been listed.
         *
         * @param current whether that is after our first logon, and so covers all that was done before it
         */
        void ended(long asOfMicros, boolean current);
    }

    MassStatus(Time time, StatusPoller poller) {
        this.time = time;
        this.poller = poller;
    }

    /** Starts now, or at the next logon. It replaces a list that is being read. */
    public void read(Reader next) {
        reader = next;
        begin();
    }

    void connected(long venueMicros) {
        firstLogonMicros = Math.min(firstLogonMicros, venueMicros);
        begin();
    }

    void received(StatusPage page) {
        Reader reading = reader;
        if (reading == null || !page.requestId().equals(requestId)) {
            return;
        }
        stopAsking();
        asOfMicros = Math.min(asOfMicros, page.asOfMicros());
        long turn = requests;
        reading.page(page.children(), () -> {
            if (turn != requests || poller.session() == null) {
                return;
            }
            if (page.nextCursor() != 0 && !reading.enough()) {
                request(reading, page.nextCursor());
            } else {
                reader = null;
                reading.ended(asOfMicros, asOfMicros >= firstLogonMicros);
            }
        });
    }

    private void begin() {
        stopAsking();
        VenueConnection session = poller.session();
        if (reader != null && session != null && !session.guarantees().listsOrders()) {
            reader.unavailable(poller.timing.venueMicros(time.nowNs()));
        } else if (reader != null && session != null) {
            sinceMicros = reader.sinceMicros(poller.timing.venueMicros(time.nowNs()));
            asOfMicros = Long.MAX_VALUE;
            request(reader, 0);
        }
    }

    private void request(Reader reading, long cursor) {
        requestId = "list" + ++requests;
        ask(reading, cursor, 0);
    }

    private void ask(Reader reading, long cursor, int asked) {
        VenueConnection session = poller.session();
        if (session != null) {
            poller.scheduler.page(reading.urgent(), () -> {
                long delayNs = ASK_AGAIN_NS + 2 * poller.timing.roundTripNs(0.9);
                alarm = time.after(delayNs << Math.min(asked, DOUBLINGS_MAX), () -> ask(reading, cursor, asked + 1));
                session.list(requestId, sinceMicros, cursor);
            });
        }
    }

    private void stopAsking() {
        requestId = "";
        alarm.cancel();
        poller.scheduler.forgetPage();
    }
}
