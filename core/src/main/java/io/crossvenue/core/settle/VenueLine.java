package io.crossvenue.core.settle;

import io.crossvenue.core.order.Side;

/**
 * One connection to a venue, whose logon has been answered. It writes each message at most once, in the order given, and
 * on no other connection.
 */
public interface VenueLine {
    void place(Ticket child);

    default void cancel(Ticket child) {
        cancel(child.childId(), child.symbol(), child.side());
    }

    void cancel(String childId, String symbol, Side side);

    /** The answer lists the child's fills from this cumulative size on, or the first so many of those. */
    void query(Ticket child, long queryId, long afterSize);

    /** Whether the venue takes {@link #list} at all. */
    default boolean givesLists() {
        return true;
    }

    /** Asks for a page of the session's children: the open ones, and those that ended since that time on its clock. */
    void list(String requestId, long sinceMicros, long cursor);

    /** Asks for the busts and price corrections of the session's fills, from a cursor that an earlier page gave, or 0. */
    void corrections(String requestId, long cursor);
}
