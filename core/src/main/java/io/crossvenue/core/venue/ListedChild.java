package io.crossvenue.core.venue;

import io.crossvenue.core.StorableText;
import io.crossvenue.core.order.Side;

/**
 * A child as a venue lists it in answer to a mass status request. The ledger may never have heard of it.
 *
 * @param reason why it was cancelled, as in {@link VenueReport.Found}; empty if it was not
 */
public record ListedChild(
        String childId, String symbol, Side side, boolean open, String reason, long filled, long size) {
    /** The reason of a cancel whose cause will be known within seconds. The router asks about such a child until it hears that. */
    public static final String CAUSE_AWAITED = "cause-awaited";

    public ListedChild {
        childId = StorableText.of(childId);
    }

    public ListedChild(
            String childId,
            String symbol,
            Side side,
            boolean open,
            boolean cancelledOnRequest,
            long filled,
            long size) {
        this(childId, symbol, side, open, cancelledOnRequest ? VenueReport.Found.REQUESTED : "", filled, size);
    }

    /** One whose whole size is not known. A venue that reduces orders must give it for those that are open or filled. */
    public ListedChild(
            String childId, String symbol, Side side, boolean open, boolean cancelledOnRequest, long filled) {
        this(childId, symbol, side, open, cancelledOnRequest, filled, 0);
    }

    public boolean cancelledOnRequest() {
        return VenueReport.Found.REQUESTED.equals(reason);
    }
}
