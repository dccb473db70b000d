package io.crossvenue.core.order;

/** Why a standing order's remainder is at no venue. The router goes on trying, and nobody needs to resume it. */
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
    NO_PRICE
}
