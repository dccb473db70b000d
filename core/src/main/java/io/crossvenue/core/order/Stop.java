package io.crossvenue.core.order;

import org.jspecify.annotations.Nullable;

/** Why an order takes no new children. It ends once those that it has are settled. */
public enum Stop {
    TRADER(Status.CANCELLED),
    /** An immediate order found no more free size within its limit. */
    NO_LIQUIDITY(Status.CANCELLED),
    /** An immediate order could reach no venue. */
    NO_VENUE(Status.CANCELLED),
    /** An immediate order used up its cap on children. */
    CHILD_CAP(Status.CANCELLED),
    /** An immediate order had worked for as long as it may. */
    TIME_UP(Status.CANCELLED),
    /** An operator settled one of its children, and did not ask for the rest to be routed, or proved wrong. */
    SETTLED(Status.CANCELLED),
    /** Its fills and children have taken all the memory that they may. */
    FILL_CAP(Status.CANCELLED),
    KILL_SWITCH(Status.CANCELLED),
    /** One of its contract's symbols was replaced or removed. */
    RELISTED(Status.CANCELLED),
    EXPIRY(Status.EXPIRED),
    CONTRACT_CLOSED(Status.EXPIRED),
    /** An operator cancelled another trader's order. */
    OPERATOR(Status.CANCELLED),
    /** An immediate order found size within its limit that is the desk's own, or behind the desk's own. */
    OWN_ORDER_AHEAD(Status.CANCELLED),
    /** An immediate order found size within its limit on a venue that its trader left out. */
    VENUES_LEFT_OUT(Status.CANCELLED),
    /** An immediate order found its venues halted, or those that show size within its limit. */
    VENUES_HALTED(Status.CANCELLED),
    /** An immediate order found size within its limit on a venue that is off, away or rejecting, or busy for too long. */
    VENUE_UNAVAILABLE(Status.CANCELLED),
    /** An immediate order found size within its limit that a fee, a tick or a least size rules out. */
    LISTING_TERMS(Status.CANCELLED),
    /** An immediate order found size within its limit on a venue where the desk's cash cannot pay for it. */
    NO_FUNDS(Status.CANCELLED),
    /** A reduce-only order has closed all that it can. */
    NOTHING_TO_CLOSE(Status.CANCELLED),
    /** The lease that it was sent under has lapsed. */
    LEASE(Status.CANCELLED),
    /** A bug in the router kept it from going on. */
    ROUTER_ERROR(Status.CANCELLED),
    /** When its stop triggered, its limit reached further past the market than its trader's limit on distance allows. */
    DISTANCE_LIMIT(Status.CANCELLED),
    /** Its trader has broken the limit on daily loss. */
    LOSS_LIMIT(Status.CANCELLED),
    /** What is left of its amount cannot buy the least size on offer. It is filled if it has bought anything. */
    AMOUNT_TOO_SMALL(Status.CANCELLED),
    /** An order in dollars has bought all that a limit on size or position allows. */
    SIZE_LIMIT(Status.CANCELLED);

    private final Status unlessFilled;

    Stop(Status unlessFilled) {
        this.unlessFilled = unlessFilled;
    }

    public Status unlessFilled() {
        return unlessFilled;
    }

    /** Whether the order must trade no more. The other reasons only keep it from having more children. */
    public static boolean revokes(@Nullable Stop stop) {
        return stop == TRADER
                || stop == OPERATOR
                || stop == KILL_SWITCH
                || stop == LOSS_LIMIT
                || stop == LEASE
                || stop == EXPIRY
                || stop == CONTRACT_CLOSED
                || stop == ROUTER_ERROR
                || stop == RELISTED;
    }
}
