package io.crossvenue.core.order;

import io.crossvenue.core.Hundredths;
import java.util.List;

/**
 * Size that a venue showed within an order's limit, and that the order did not take at once.
 *
 * @param price of the best such level, in the order's outcome
 * @param size of all such levels
 */
public record PassedOver(
        String venue, int price, @Hundredths long size, Why why) {

    /** Why an order that takes all it can gets no more, with these levels passed over. */
    public static Stop shortfall(List<PassedOver> levels) {
        Stop first = Stop.NO_LIQUIDITY;
        for (PassedOver level : levels) {
            Stop stop = level.why.stop();
            if (stop != Stop.NO_LIQUIDITY && (first == Stop.NO_LIQUIDITY || stop.compareTo(first) < 0)) {
                first = stop;
            }
        }
        return first;
    }

    /** With a level behind it, which was passed over for the same cause. */
    public PassedOver plus(PassedOver deeper) {
        return new PassedOver(venue, price, size + deeper.size, why);
    }

    /** The first cause that applies. */
    public enum Why {
        NOT_CHOSEN,
        POST_ONLY,
        SWITCHED_OFF,
        HALTED,
        NO_CONTACT,
        /** The desk's cash there cannot pay for it. */
        NO_FUNDS,
        /** A reduce-only order has no more to close there. */
        NOT_HELD,
        /** The desk's own resting orders are in front, and the gain was too small to make them step aside. */
        OWN_ORDER_AHEAD,
        /** Other orders' children were already aimed at it. */
        CLAIMED,
        /** A small fill's rounded fee could break the limit, or the venue would refuse the child's price or size. */
        TERMS,
        /** The size is the desk's own, and traders are never crossed in house. */
        OWN_ORDER,
        /** The order paid more, so as not to wait for it. */
        TOO_SLOW,
        /** The order waits until the venue can take a child. */
        VENUE_BUSY,
        /** The order waits until the desk's resting children have left. */
        STEPPING_ASIDE,
        /** The order waits to see whether the size is there. */
        IN_DOUBT;

        boolean awaited() {
            return this == VENUE_BUSY || this == STEPPING_ASIDE || this == IN_DOUBT;
        }

        private Stop stop() {
            return switch (this) {
                case OWN_ORDER_AHEAD, OWN_ORDER -> Stop.OWN_ORDER_AHEAD;
                case NOT_CHOSEN -> Stop.VENUES_LEFT_OUT;
                case HALTED -> Stop.VENUES_HALTED;
                case SWITCHED_OFF, NO_CONTACT -> Stop.VENUE_UNAVAILABLE;
                case TERMS -> Stop.LISTING_TERMS;
                case NO_FUNDS -> Stop.NO_FUNDS;
                case POST_ONLY, NOT_HELD, CLAIMED, TOO_SLOW, VENUE_BUSY, STEPPING_ASIDE, IN_DOUBT -> Stop.NO_LIQUIDITY;
            };
        }
    }
}
