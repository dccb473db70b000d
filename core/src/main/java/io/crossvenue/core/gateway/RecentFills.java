package io.crossvenue.core.gateway;

import io.crossvenue.core.Time;
import io.crossvenue.core.venue.StatusPage;

/**
 * Reads a venue's list of its latest fills, to find those whose reports were lost. A list of all open children would show
 * them too, but it costs a page for every few hundred that rest, so under a large book it comes seldom. This one costs
 * only what has traded. A child that has filled more than the ledger knows earns a query.
 */
final class RecentFills {
    private static final long EVERY_NS = 1_000 * Time.MILLIS;

    /** Reading a page takes the thread that trading needs. */
    private static final long BETWEEN_PAGES_NS = 5 * Time.MILLIS;

    /** Up to so many resting children, the list of them all is short and frequent enough. */
    private static final int RESTING_FEW = 200;

    /** The first list after a pause reaches back this far. A list of all open children covers the time before. */
    private static final long LOOK_BACK_MICROS = 3_000_000;

    private final Time time;
    private final StatusPoller poller;
    private final ListedChildren children;
    private final PageRequest request;
    private Time.Alarm alarm = Time.Alarm.NONE;

    /** Every fill before this time on the venue's clock has been listed. */
    private long sinceMicros;

    private long asOfMicros;

    RecentFills(Time time, StatusPoller poller, ListedChildren children) {
        this.time = time;
        this.poller = poller;
        this.children = children;
        request = new PageRequest(time, poller, "fills");
    }

    void connected() {
        request.abandon();
        if (poller.guarantees().listsFills()) {
            pause();
        }
    }

    void received(StatusPage page) {
        if (!request.answeredBy(page)) {
            return;
        }
        asOfMicros = Math.min(asOfMicros, page.asOfMicros());
        children.read(page);
        if (page.nextCursor().isEmpty()) {
            sinceMicros = asOfMicros;
            after(EVERY_NS, this::begin);
        } else {
            after(BETWEEN_PAGES_NS, () -> ask(page.nextCursor()));
        }
    }

    private void begin() {
        if (!poller.guarantees().listsFills()) {
            return; // The next logon begins again.
        }
        if (poller.resting.moreThan(RESTING_FEW)) {
            asOfMicros = Long.MAX_VALUE;
            ask("");
        } else {
            pause();
        }
    }

    private void pause() {
        sinceMicros = poller.timing.venueMicros(time.nowNs()) - LOOK_BACK_MICROS;
        after(EVERY_NS, this::begin);
    }

    private void ask(String cursor) {
        request.send(() -> false, (session, id) -> session.listFills(id, sinceMicros, cursor));
    }

    private void after(long delayNs, Runnable step) {
        alarm.cancel();
        alarm = time.after(delayNs, step);
    }
}
