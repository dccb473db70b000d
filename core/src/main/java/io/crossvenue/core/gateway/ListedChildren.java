package io.crossvenue.core.gateway;

import io.crossvenue.core.RoutingEvent;
import io.crossvenue.core.Time;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.venue.ListedChild;
import io.crossvenue.core.venue.StatusPage;
import io.crossvenue.core.venue.VenueReport;
import java.util.List;

/**
 * Judges what a page of a venue's list shows of the unsettled children. One page can stand in for hundreds of queries, which
 * matters when a venue that allows few has ended a whole book. A child that is missing from a list proves nothing.
 */
final class ListedChildren {
    /** In place of a query's id. Like an answer, a list says by when a child had ended, and not when it did. */
    private static final long FROM_A_LIST = -1;

    private final Time time;
    private final StatusPoller poller;
    private final ReplyJudge replies;
    private final Gateway.Listener listener;

    ListedChildren(Time time, StatusPoller poller, ReplyJudge replies, Gateway.Listener listener) {
        this.time = time;
        this.poller = poller;
        this.replies = replies;
        this.listener = listener;
    }

    void read(StatusPage page) {
        for (ListedChild listed : page.children()) {
            ChildWatch watch = poller.watch(listed.childId());
            if (watch == null || watch.expired != null) {
                continue;
            }
            if (listed.open()) {
                poller.seenLive(watch, page.asOfMicros());
            }
            // An unexplained cancel is judged only when the child's end is booked.
            boolean causeAwaited = ListedChild.CAUSE_AWAITED.equals(listed.reason());
            if (!causeAwaited && !VenueReport.Found.isUnexplained(listed.reason())) {
                watch.toldOf(page.asOfMicros());
            }
            if (!causeAwaited && showsItsEnd(listed, watch)) {
                listener.count(RoutingEvent.CHANGE_FOUND_BY_LIST);
                replies.pass(watch, endOf(listed, page));
            } else if (watch.quiet()) {
                compare(listed, watch, page);
            }
        }
    }

    /**
     * Whether a list could settle the child. A list has no fills, so the ledger must have them all. Without a list of
     * corrections, only a query would show that one of them was busted.
     */
    boolean couldSettle(ChildWatch watch) {
        return poller.guarantees().listsTotals()
                && watch.acknowledged
                && !watch.ended
                && !watch.listedImpossibly
                && watch.bookedThrough == watch.filled
                && (watch.filled == 0 || poller.guarantees().reportsBusts());
    }

    /** A child that is listed with all of its size filled was reduced, and only an answer tells the ledger so. */
    private boolean showsItsEnd(ListedChild listed, ChildWatch watch) {
        return !listed.open()
                && listed.filled() == watch.filled
                && (listed.size() == 0 || listed.size() > listed.filled())
                && couldSettle(watch);
    }

    private static VenueReport.Found endOf(ListedChild listed, StatusPage page) {
        return new VenueReport.Found(
                listed.childId(),
                page.atMicros(),
                FROM_A_LIST,
                page.asOfMicros(),
                ChildState.CANCELLED,
                listed.filled(),
                List.of(),
                VenueReport.Trouble.NONE,
                listed.reason());
    }

    /**
     * A quiet child that has moved on earns a query. After a logon, one that is listed as the ledger has it is spared its
     * query. A page from before the logon spares none, since it could hide a fill that was reported on the old connection.
     */
    private void compare(ListedChild listed, ChildWatch watch, StatusPage page) {
        if (!listed.open() || listed.filled() > watch.filled) {
            listener.count(RoutingEvent.CHANGE_FOUND_BY_LIST);
            watch.listedAsChanged = true;
            poller.askInTurn(watch);
        } else if (listed.filled() == watch.filled && poller.isFirstWordSinceLogon(watch, page.asOfMicros())) {
            poller.confirm(watch);
        } else if (poller.guarantees().reportsBusts()) {
            watch.listedNs = time.nowNs(); // Without a list of corrections, only a query shows a bust.
        }
        if (watch.confirmedAsOf(watch.confirmAsOfMicros)) {
            poller.scheduler.queries.confirmedByList(watch);
        }
    }
}
