package io.crossvenue.venue.gateway;

import io.crossvenue.platform.Connection;
import io.crossvenue.venue.account.Account;
import io.crossvenue.venue.child.VenueChild;
import io.crossvenue.venue.engine.EngineReport;

/** The venue's order connections in one protocol, and the events that strike all of them. */
public interface OrderPort {
    Connection.Handler accept();

    /** Delivers a report that no request asked for, such as a resting child's fill. */
    void unasked(VenueChild child, EngineReport report);

    int connectionCount();

    void dropConnections();

    void requestResend();

    void stall(boolean now);

    /** Sends the balance to each connection that lacks it. A dialect whose clients ask for it does nothing. */
    default void tell(Account.Balance balance) {}
}
