package io.crossvenue.core.gateway;

import io.crossvenue.core.Time;
import io.crossvenue.core.venue.StatusPage;
import io.crossvenue.core.venue.VenueConnection;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;

/** Asks for one page of a venue's list until it comes, less and less often, and within the message limits. */
final class PageRequest {
    private static final long ASK_AGAIN_NS = 50 * Time.MILLIS;
    private static final int DOUBLINGS_MAX = 4;
    private static final long PAGE_TIME_MAX_NS = 250 * Time.MILLIS;

    private final Time time;
    private final StatusPoller poller;
    private final String idPrefix;

    /** Of the page that is awaited; empty if none is. */
    private String id = "";

    private Time.Alarm alarm = Time.Alarm.NONE;
    private long requests;
    private long askedNs;

    /** What this list's last page took. A busy leader that asked again sooner would read every page several times. */
    private long pageTimeNs;

    PageRequest(Time time, StatusPoller poller, String idPrefix) {
        this.time = time;
        this.poller = poller;
        this.idPrefix = idPrefix;
    }

    /** {@code write} is given the connection and the request's id, for each try. */
    void send(BooleanSupplier urgent, BiConsumer<VenueConnection, String> write) {
        id = idPrefix + ++requests;
        ask(urgent, write, 0);
    }

    /** Whether this is the awaited page, which is then asked for no more. */
    boolean answeredBy(StatusPage page) {
        if (id.isEmpty() || !page.requestId().equals(id)) {
            return false;
        }
        abandon();
        poller.timing.paged(time.nowNs() - askedNs);
        pageTimeNs = Math.min(time.nowNs() - askedNs, PAGE_TIME_MAX_NS);
        return true;
    }

    void abandon() {
        id = "";
        pageTimeNs = 0;
        alarm.cancel();
        poller.scheduler.queries.forgetPage(this);
    }

    private void ask(BooleanSupplier urgent, BiConsumer<VenueConnection, String> write, int asked) {
        VenueConnection session = poller.session();
        if (session != null) {
            poller.scheduler.queries.page(this, urgent.getAsBoolean(), () -> {
                askedNs = asked == 0 ? time.nowNs() : askedNs;
                long delayNs = ASK_AGAIN_NS + 2 * Math.max(poller.timing.roundTripNs(0.9), pageTimeNs);
                alarm = time.after(delayNs << Math.min(asked, DOUBLINGS_MAX), () -> ask(urgent, write, asked + 1));
                write.accept(session, id);
            });
        }
    }
}
