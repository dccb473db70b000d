package io.crossvenue.core.gateway;

import io.crossvenue.core.Time;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.LeftUnder;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.venue.VenueConnection;
import io.crossvenue.core.venue.VenueOrder;
import org.jspecify.annotations.Nullable;

/** One reason for a {@link StatusPoller} to ask about one child, with the queries that it has sent for that reason. */
abstract class Inquiry extends WatchList.Link {
    final VenueOrder venueOrder;

    /** Its venue's when it left; null if a release up to 0.3.0 sent it. */
    final @Nullable Finality leftUnder;

    final FillCursor fills = new FillCursor();
    long lastQueryId;

    /**
     * The ledger has every fill within this cumulative size, so an answer need not repeat them. A venue with no list of
     * corrections is asked for them all the same, since only an answer would show a bust whose report was lost.
     */
    long bookedThrough;

    /** For its next query, if one is due. */
    Time.@Nullable Alarm alarm;

    /** Queries from this id on were sent after the child, or on a later connection. */
    private long firstQueryId = Long.MAX_VALUE;

    Inquiry(Terms terms, Child child, String account) {
        venueOrder = VenueOrder.of(terms, child, account);
        LeftUnder stored = child.intent().finality();
        leftUnder = stored == null ? null : Finality.of(stored);
    }

    /** Returns the cumulative size after which it has asked for fills. */
    final long query(VenueConnection session, long queryId) {
        lastQueryId = queryId;
        firstQueryId = Math.min(firstQueryId, queryId);
        long afterSize = fills.ask(queryId, session.guarantees().reportsBusts() ? bookedThrough : 0);
        session.query(venueOrder, queryId, afterSize);
        return afterSize;
    }

    /** Whether the query left since this inquiry's first. An earlier one's "not found" proves nothing. */
    final boolean covers(long queryId) {
        return queryId >= firstQueryId && queryId <= lastQueryId;
    }

    /**
     * Whether an answer of this age holds for a time when the child may not have reached its venue. One from a store that lags
     * can be older than the child.
     */
    final boolean predatesArrival(long answerAgeMicros, long wallMicros) {
        long childsAgeThenMicros = wallMicros - venueOrder.madeMicros() - answerAgeMicros;
        return childsAgeThenMicros < Math.min(answerAgeMicros, Gateway.STUCK_NS / 1_000);
    }

    final boolean askedFirst(long queryId) {
        return queryId == firstQueryId;
    }

    final void cancelAlarm() {
        if (alarm != null) {
            alarm.cancel();
            alarm = null;
        }
    }
}
