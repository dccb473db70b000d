package io.crossvenue.wire.orders;

/** The desk's end of one logged-on FIX connection to a venue. It never reconnects, and never sends anything twice. */
public interface OrderSession {
    /** Never blocks. Once too much is waiting for the socket, it closes the connection instead. */
    void send(Request request);

    /** Whether the venue, at its logon, offered mass status and corrections. One that did not would hang up on them. */
    default boolean givesLists() {
        return true;
    }

    /** Makes what was sent leave now, and not at the end of this turn of the loop. */
    void flush();

    /** Also abandons a connection or logon that is still under way. */
    void close();

    /** Closes, and first tells the venue why. */
    default void logOut(String why) {
        close();
    }

    /** What the desk hears, on its loop. */
    interface Listener {
        /** The venue has answered the logon, at this time on its clock. */
        void loggedOn(long venueMicros);

        /** The venue's clock, from a heartbeat. */
        void heartbeat(long venueMicros);

        void received(Reply reply);

        /** Called once: a failed connect, a refused logon, silence, an inbound gap, garbage, or either end's close. */
        void closed(String why);
    }
}
