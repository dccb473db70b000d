package io.crossvenue.core.order;

import org.jspecify.annotations.Nullable;

/** Why an open order cannot work. It goes on by itself when the cause ends, unless that is {@link #CHILD_CAP}. */
public enum Hold {
    /** No venue that the order may use knows the contract's symbol. */
    NOT_LISTED,
    /** Its venues are out of reach, or switched off. */
    NO_VENUE,
    VENUES_HALTED,
    /** Its venues keep rejecting its children, so it tries one every few seconds. */
    VENUES_REJECTING,
    /** Its venues rest nothing this small. */
    BELOW_MIN_SIZE,
    /** No price on a venue's ticks is both within its limit and short of the other side. */
    NO_PRICE,
    /** The desk's cash cannot pay for it on any of its venues. */
    NO_FUNDS,
    /** Its venues have been logging on, or out of messages, for seconds. */
    VENUES_BUSY,
    /** It takes no more children until an operator resumes it or its trader amends it. */
    CHILD_CAP,
    /** One of its children rests on a venue that has halted, where it can neither trade nor be cancelled. */
    ON_HALTED_VENUE,
    /** As {@link #ON_HALTED_VENUE}, for an order that has been stopped. */
    CANCEL_AWAITS_HALTED_VENUE,
    /** More orders expire with it than could be cancelled in time, so it only takes, or rests where its venue will end it. */
    EXPIRING,
    /** It is withdrawn while the routers' clocks disagree on whether it has expired. */
    CLOCKS_DISAGREE,
    /** Its shard waits for an operator after a long outage. Release 0.6.0 stored this code for an order that may have been pulled. */
    AWAITS_REOPEN,
    /** Its lease has not lapsed, but only an outage may have kept it from that. */
    AWAITS_RENEWAL;

    /** Whether an order with this hold may not leave the child resting. */
    public static boolean withdraws(@Nullable Hold hold, Intent child) {
        return hold == CLOCKS_DISAGREE || (hold == EXPIRING && !child.expiresInTime());
    }
}
