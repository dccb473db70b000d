package io.crossvenue.core.order;

/**
 * Size that a venue showed within an order's limit, and that the order could not plan on.
 *
 * @param price of the best such level, in the order's outcome
 */
public record PassedOver(String venue, int price, long size, Why why) {

    /** The first cause that applies. */
    public enum Why {
        NOT_CHOSEN,
        POST_ONLY,
        SWITCHED_OFF,
        HALTED,
        NO_CONTACT,
        /** The desk's own resting orders are in front, and the gain was too small to make them step aside. */
        OWN_ORDER_AHEAD,
        /** Other orders' children were already aimed at it. */
        CLAIMED,
        /** A small fill's rounded fee could break the limit, or the venue would refuse the child's price or size. */
        TERMS
    }
}
