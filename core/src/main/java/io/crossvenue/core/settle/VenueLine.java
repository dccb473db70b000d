package io.crossvenue.core.settle;

/**
 * One connection to a venue, whose logon has been answered. It writes each message at most once, in the order given, and
 * on no other connection.
 */
public interface VenueLine {
    void place(Ticket child);

    void cancel(Ticket child);

    void query(Ticket child, long queryId);
}
