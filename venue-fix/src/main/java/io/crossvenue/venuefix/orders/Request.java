package io.crossvenue.venuefix.orders;

/**
 * What a desk sends to a venue. Sizes are in hundredths of a contract, and prices in ten-thousandths of a dollar. Times
 * are microseconds since the epoch on the venue's clock.
 */
public sealed interface Request {
    /** The child's client order id, or the own id of a request for a list. */
    String id();

    /**
     * A limit order.
     *
     * @param lastEntryMicros when a {@code deadline} venue stops taking it; 0 for never
     * @param postOnly the venue rejects it if it would trade on arrival
     * @param expireMicros when the venue ends it; 0 for never
     * @param account the customer whose it is; empty for the desk's own
     */
    record NewOrder(
            String id,
            String symbol,
            boolean buy,
            int price,
            long size,
            boolean immediate,
            long lastEntryMicros,
            boolean postOnly,
            long expireMicros,
            String account)
            implements Request {
        /** One of the desk's own. */
        public NewOrder(
                String id,
                String symbol,
                boolean buy,
                int price,
                long size,
                boolean immediate,
                long lastEntryMicros,
                boolean postOnly,
                long expireMicros) {
            this(id, symbol, buy, price, size, immediate, lastEntryMicros, postOnly, expireMicros, "");
        }

        public NewOrder(
                String id, String symbol, boolean buy, int price, long size, boolean immediate, long lastEntryMicros) {
            this(id, symbol, buy, price, size, immediate, lastEntryMicros, false, 0, "");
        }
    }

    /** Asks to cancel what is left of an order. */
    record Cancel(String id, String symbol, boolean buy) implements Request {}

    /** Asks to lower an order's whole size, with what has filled, and to keep its place. It is refused as a cancel is. */
    record Reduce(String id, String symbol, boolean buy, long size) implements Request {}

    /**
     * Asks for an order's state. The answer echoes {@code queryId}.
     *
     * @param afterSize the answer leaves out the fills that lie within this cumulative size
     */
    record Query(String id, String symbol, boolean buy, long queryId, long afterSize) implements Request {
        public Query(String id, String symbol, boolean buy, long queryId) {
            this(id, symbol, buy, queryId, 0);
        }
    }

    /**
     * Asks for one page of the session's open orders, and of those that ended at or after {@code sinceMicros}.
     *
     * @param cursor 0 for the first page, and then what the page before gave
     * @param ofFills the list has instead an entry for each fill since that time, which shows the fill's order
     */
    record MassStatus(String id, long sinceMicros, long cursor, boolean ofFills) implements Request {
        public MassStatus(String id, long sinceMicros, long cursor) {
            this(id, sinceMicros, cursor, false);
        }
    }

    /**
     * Asks for one page of the busts and price corrections of the session's fills, oldest first.
     *
     * @param cursor 0 for the first page, and then what the page before gave
     */
    record Corrections(String id, long cursor) implements Request {}
}
