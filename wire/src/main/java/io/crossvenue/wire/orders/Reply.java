package io.crossvenue.wire.orders;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a venue sends to a desk. Prices are in ten-thousandths of a dollar, fees in millionths, and times are
 * microseconds since the epoch on the venue's clock.
 */
public sealed interface Reply {
    /** The child's client order id, or that of the mass status request which this answers. */
    String id();

    /** When the engine made this message. Its feed stamps the book changes of the same event no earlier. */
    long atMicros();

    /** An acknowledgement, a fill, or the end of an order. {@code filled} is cumulative. */
    record Execution(
            String id,
            long atMicros,
            State state,
            long filled,
            @Nullable Trade trade,
            Reason reason) implements Reply {}

    /**
     * The answer to a query, true as of {@code asOfMicros}. A long list of trades is spread over several answers, each
     * with the same state and cumulative size.
     *
     * @param reason {@code REQUESTED} for an order that the desk cancelled, else {@code NONE}
     */
    record Status(
            String id,
            long atMicros,
            long queryId,
            long asOfMicros,
            State state,
            long filled,
            List<Trade> trades,
            Reason reason)
            implements Reply {
        public Status(
                String id, long atMicros, long queryId, long asOfMicros, State state, long filled, List<Trade> trades) {
            this(id, atMicros, queryId, asOfMicros, state, filled, trades, Reason.NONE);
        }
    }

    /**
     * One page of the answer to a mass status request, true as of {@code asOfMicros}. Together the pages have every
     * order that had arrived by the earliest of those times, and may have some twice.
     *
     * @param nextCursor 0 on the last page
     */
    record MassStatus(String id, long atMicros, long asOfMicros, List<Listed> orders, long nextCursor)
            implements Reply {}

    /** A page was not given. */
    record MassStatusRefused(String id, long atMicros, Reason reason) implements Reply {}

    /** An order on a page of a mass status answer. Its reason is as in a {@link Status}. */
    record Listed(String id, String symbol, boolean buy, State state, long filled, long left, Reason reason) {}

    /** A cancel was not carried out. It says nothing about the order. */
    record CancelRefused(String id, long atMicros, Reason reason) implements Reply {}

    /** A query was not answered. It says nothing about the order. */
    record QueryRefused(String id, long atMicros, long queryId, Reason reason) implements Reply {}

    /** One fill. */
    record Trade(String execId, int price, long size, long feeMicros, boolean maker) {}

    /** Where an order stands. Only a {@link Status} says {@code NOT_FOUND}. */
    enum State {
        WORKING,
        FILLED,
        CANCELLED,
        REJECTED,
        NOT_FOUND
    }

    /** Why an order ended or a request was refused. A code that is not known here reads as {@code UNRECOGNISED}. */
    enum Reason {
        NONE,
        /** Rejected for good, with no cause given. */
        REFUSED,
        RATE_LIMIT,
        HALTED,
        CLOSED,
        TOO_LATE,
        INVALID,
        SELF_TRADE,
        UNKNOWN_ORDER,
        /** Another order with this id is open. */
        DUPLICATE,
        /** The outcome is unknown: the order may have been accepted. */
        UNAVAILABLE,
        /** Cancelled because the desk asked, and not on the venue's own account. */
        REQUESTED,
        UNRECOGNISED
    }
}
