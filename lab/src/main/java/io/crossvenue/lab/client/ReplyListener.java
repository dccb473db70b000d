package io.crossvenue.lab.client;

/** Hears, at most once, how one request ended. */
public interface ReplyListener {
    /** The request has to wait in the client. It will leave only after {@link #leaves} has allowed it. */
    default void waits() {}

    /** A request that waited is about to be written. False if it is no longer wanted, and must not be. */
    default boolean leaves() {
        return true;
    }

    /** The order, as it was at some time after the request began. */
    void order(OrderUpdate order);

    /** This request saved nothing, and asking again would not help. */
    void refused(String reason);

    /** This request saved nothing, because the trader has had its share. */
    default void tooFast(String reason) {
        refused(reason);
    }

    /** This request saved nothing, because its shard has more new orders than it can take. */
    default void flooded(String reason) {
        tooFast(reason);
    }

    /** This request saved nothing, because its router could not serve it. */
    void unavailable(String reason);

    /** It may have been saved. */
    void unknown(String reason);

    /** The request never left, because no connection could be made. */
    void unsent(String reason);

    /** A submit's {@code enterBy} has passed, and no attempt at it has become an order or ever will. */
    void neverEntered(String reason);
}
