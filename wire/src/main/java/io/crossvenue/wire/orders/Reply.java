package io.crossvenue.wire.orders;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a venue sends to a desk. Prices are in ten-thousandths of a dollar, fees in millionths, and times are
 * microseconds since the epoch on the venue's clock.
 */
public sealed interface Reply {
    /** The child's client order id. */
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
     */
    record Status(String id, long atMicros, long queryId, long asOfMicros, State state, long filled, List<Trade> trades)
            implements Reply {}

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
        UNRECOGNISED
    }
}
