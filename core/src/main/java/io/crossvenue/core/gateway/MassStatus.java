package io.crossvenue.core.gateway;

import io.crossvenue.core.Time;
import io.crossvenue.core.history.History;
import io.crossvenue.core.venue.ListedChild;
import io.crossvenue.core.venue.StatusPage;
import io.crossvenue.core.venue.VenueConnection;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads a venue's list of this session's children, a page at a time and within the message limits. It asks for a page
 * until it comes, and begins the list again on a new connection. It concludes nothing. {@link ListedChildren} sees every
 * page. After a logon, and whenever many children wait for a query, a list is read just to spare those queries.
 */
public final class MassStatus {

    /** Reading a page takes the thread that trading needs. */
    private static final long BETWEEN_CATCH_UP_PAGES_NS = 5 * Time.MILLIS;

    /** The children on a page, as the simulated venues have it. It only decides whether a list is worth its queries. */
    private static final int USUAL_PAGE = 200;
    /** A list may spare no query after all, so such lists get only a part of the time, and so of the queries. */
    private static final int REST_PER_CATCH_UP = 3;

    /** Children that so many seconds' queries would settle do not wait for the rest of a list. */
    private static final double ASKED_WITHOUT_LIST_SEC = 0.05;

    private static final long REST_LEAST_NS = 250 * Time.MILLIS;

    private final Time time;
    private final StatusPoller poller;
    private final ListedChildren children;
    private final PageRequest request;
    private final UnlistedChildren unlisted;
    private final LongSupplier listedThroughMicros;
    private @Nullable Reader reader;

    /** Goes ahead of the reader's list, unless that is urgent, and so will serve as well. */
    private @Nullable Reader catchUp;

    /** How many lists have been begun. */
    private long turns;

    private long firstLogonMicros = Long.MAX_VALUE;
    private long restUntilNs;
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

        /** Comes before each {@link #page}, with its {@link StatusPage#ofOtherShards}. */
        default void ofOtherShards(List<String> childIds) {}

        /** The venue gives no lists on this connection. The list is read if it does on a later one. */
        void unavailable(long venueMicros);

        /** Whether to leave the rest of the list unread. A venue lists its open children first. */
        default boolean enough() {
            return false;
        }

        /**
         * The list held at this time.
         *
         * @param current whether it covers all that was done before our first logon: it is newer, and every unsettled child that it lacks has been answered for
         */
        void ended(long asOfMicros, boolean current);
    }

    MassStatus(Time time, StatusPoller poller, ListedChildren children, LongSupplier listedThroughMicros) {
        this.children = children;
        this.listedThroughMicros = listedThroughMicros;
        restUntilNs = time.nowNs();
        this.time = time;
        this.poller = poller;
        request = new PageRequest(time, poller, "list");
        unlisted = new UnlistedChildren(time, poller, () -> catchUp != null);
    }

    /** Starts now, or at the next logon. It replaces the last reader. */
    public void read(Reader next) {
        unlisted.abandon();
        reader = next;
        if (catchUp == null || next.urgent()) {
            catchUp = null;
            begin();
        }
    }

    void connected(long venueMicros, boolean listWanted) {
        catchUp = listWanted && (reader == null || !reader.urgent()) ? new CatchUp() : null;
        firstLogonMicros = Math.min(firstLogonMicros, venueMicros);
        begin();
    }

    /** Many queries are waiting. A list that is being read will serve as well as a new one. */
    void catchUpIfWorthIt() {
        if (current() == null && time.nowNs() - restUntilNs >= 0) {
            restUntilNs = time.nowNs() + REST_LEAST_NS;
            if (sparesManyQueries()) {
                catchUp = new CatchUp();
                begin();
            }
        }
    }

    /** Whether a list could settle more waiting children than it has pages, and than a second's queries would. */
    private boolean sparesManyQueries() {
        long many = Math.max((long) poller.scheduler.budget.queriesPerSec(), 2L * poller.watched() / USUAL_PAGE);
        return poller.scheduler.queries.moreWaitToAskThan(many, children::couldSettle);
    }

    void received(StatusPage page) {
        Reader reading = current();
        if (reading == null || !request.answeredBy(page)) {
            return;
        }
        asOfMicros = Math.min(asOfMicros, page.asOfMicros());
        poller.resting.listGoesOn(reading.urgent());
        children.read(page);
        long turn = turns;
        reading.ofOtherShards(page.ofOtherShards());
        reading.page(page.children(), () -> {
            if (turn != turns || poller.session() == null) {
                return;
            }
            if (!page.nextCursor().isEmpty() && !reading.enough()) {
                request(reading, page.nextCursor());
            } else {
                poller.resting.listEnded();
                end(reading, asOfMicros);
            }
        });
    }

    private void end(Reader reading, long heldMicros) {
        boolean current = heldMicros >= firstLogonMicros;
        boolean mustBeWhole = catchUp == null && current && !reading.enough();
        if (catchUp == null) {
            reader = null;
        }
        if (mustBeWhole) {
            unlisted.account(heldMicros, whole -> reading.ended(heldMicros, whole));
        } else {
            reading.ended(heldMicros, current);
        }
    }

    private @Nullable Reader current() {
        return catchUp == null ? reader : catchUp;
    }

    private void begin() {
        request.abandon();
        turns++;
        Reader reading = current();
        VenueConnection session = poller.session();
        if (reading != null && session != null && !session.guarantees().listsOrders()) {
            reading.unavailable(poller.timing.venueMicros(time.nowNs()));
        } else if (reading != null && session != null) {
            sinceMicros = reading.sinceMicros(poller.timing.venueMicros(time.nowNs()));
            asOfMicros = Long.MAX_VALUE;
            if (reading.urgent()) {
                poller.resting.listGoesOn(true);
            }
            request(reading, "");
        }
    }

    private void request(Reader reading, String cursor) {
        request.send(
                () -> reading.urgent() || catchUp != null || sparesManyQueries(),
                (session, id) -> session.list(id, sinceMicros, cursor));
    }

    /** Asks for the open children, and for those that have ended since the last whole list if their totals are of use. */
    private final class CatchUp implements Reader {
        private final long beganNs = time.nowNs();

        @Override
        public long sinceMicros(long venueMicros) {
            if (!poller.guarantees().listsTotals()) {
                return venueMicros;
            }
            long through = listedThroughMicros.getAsLong();
            long endedSince = through == 0 ? venueMicros - History.LIST_MARGIN_MICROS : Math.min(through, venueMicros);
            return poller.guarantees().listsByCreation() && poller.resting.allConfirmed()
                    ? Math.min(endedSince, beforeOldestChild(venueMicros))
                    : endedSince;
        }

        /** Such a list may be very long, but queries take turns with its pages, and it ends once few of them wait. */
        private long beforeOldestChild(long venueMicros) {
            long madeMicros = poller.watches()
                    .filter(children::couldSettle)
                    .mapToLong(watch -> watch.venueOrder.madeMicros())
                    .min()
                    .orElse(time.wallMicros());
            return venueMicros - (time.wallMicros() - madeMicros) - History.LIST_MARGIN_MICROS;
        }

        @Override
        public boolean urgent() {
            return false;
        }

        @Override
        public void page(List<ListedChild> listed, Runnable next) {
            // The open children come first, and the ended ones may fill more pages than this term has time for.
            if (listed.stream().anyMatch(child -> !child.open())) {
                poller.resting.askIfAtMost((int) (ASKED_WITHOUT_LIST_SEC * poller.scheduler.budget.queriesPerSec()));
            }
            time.after(BETWEEN_CATCH_UP_PAGES_NS, next);
        }

        @Override
        public boolean enough() {
            return poller.resting.allConfirmed()
                    && !poller.scheduler.cancelsWait()
                    && !poller.scheduler.queries.moreWaitToAskThan(1, children::couldSettle);
        }

        @Override
        public void unavailable(long venueMicros) {
            ended(venueMicros, true);
        }

        @Override
        public void ended(long asOfMicros, boolean current) {
            restUntilNs = time.nowNs() + Math.max(REST_LEAST_NS, REST_PER_CATCH_UP * (time.nowNs() - beganNs));
            catchUp = null;
            begin();
        }
    }
}
