package io.crossvenue.venuefix.orders;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a venue sends to a desk. Sizes are in hundredths of a contract, prices in ten-thousandths of a dollar, and fees in
 * millionths. Times are microseconds since the epoch on the venue's clock.
 */
public sealed interface Reply {
    /** In place of a size that could not be read. */
    long IMPOSSIBLE_SIZE = -1;

    /** The child's client order id, or that of the request for a list which this answers. */
    String id();

    /** When the engine made this message. Its feed stamps the book changes of the same event no earlier. */
    long atMicros();

    /** An acknowledgement, a fill, a correction, or the end of an order. {@code filled} is cumulative. */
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

    /** The order's whole size is now this. */
    record Reduced(String id, long atMicros, long size, long filled) implements Reply {}

    /** A cancel or a reduction was not carried out. It says nothing about the order. */
    record CancelRefused(String id, long atMicros, Reason reason) implements Reply {}

    /** A query was not answered. It says nothing about the order. */
    record QueryRefused(String id, long atMicros, long queryId, Reason reason) implements Reply {}

    /** A page of corrections. It is empty once there are no more, and if the request was over the message limit. */
    record Corrections(String id, long atMicros, List<Corrected> trades, long nextCursor) implements Reply {}

    /** A corrected fill, with its order's id and cumulative size. */
    record Corrected(String id, long filled, Trade trade) {}

    /**
     * One fill or, with a correction, the news that it was busted or now has this price and fee. Cumulative sizes count
     * busted fills too.
     *
     * @param atMicros when it traded; 0 if the venue does not say
     */
    record Trade(
            String execId,
            int price,
            long size,
            long feeMicros,
            boolean maker,
            long atMicros,
            @Nullable Correction correction) {
        public Trade corrected(Correction how) {
            return new Trade(execId, price, size, feeMicros, maker, atMicros, how);
        }
    }

    /** A bust, or else a new price or fee. */
    record Correction(String id, boolean bust, long atMicros) {}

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
        /** A post-only order would have traded on arrival. */
        WOULD_TAKE,
        UNKNOWN_ORDER,
        /** Another order with this id is open. */
        DUPLICATE,
        /** The outcome is unknown: the order may have been accepted. */
        UNAVAILABLE,
        /** Cancelled because the desk asked, and not on the venue's own account. */
        REQUESTED,
        /** It rested until its expiry. */
        EXPIRED,
        /** The desk's balance at the venue cannot cover the order. */
        NO_FUNDS,
        UNRECOGNISED
    }
}
