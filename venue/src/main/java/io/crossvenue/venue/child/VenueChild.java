package io.crossvenue.venue.child;

import io.crossvenue.venuefix.orders.Request;

/** One new-order message from the desk. A resent id is another child. */
public final class VenueChild {
    /** The connection of a child that came before the venue was restarted. */
    public static final long NO_CONNECTION = 0;

    private final long arrival;
    private final String session;
    private final long connection;
    private final Request.NewOrder order;
    private final int contract;
    private final ChildHistory history;

    /**
     * @param arrival numbers the new-order messages of the venue's whole record, from 1
     * @param contract -1 if its symbol is not known
     */
    public VenueChild(long arrival, String session, long connection, Request.NewOrder order, int contract) {
        this.arrival = arrival;
        this.session = session;
        this.connection = connection;
        this.order = order;
        this.contract = contract;
        this.history = new ChildHistory(order.size());
    }

    public String id() {
        return order.id();
    }

    public long arrival() {
        return arrival;
    }

    public String session() {
        return session;
    }

    public long connection() {
        return connection;
    }

    public Request.NewOrder order() {
        return order;
    }

    public int contract() {
        return contract;
    }

    public ChildHistory history() {
        return history;
    }
}
