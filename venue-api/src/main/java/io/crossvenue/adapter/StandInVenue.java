package io.crossvenue.adapter;

/**
 * A make-believe venue, with which a router rehearses leading so that its code and an adapter's are compiled before a
 * takeover. Routers find these on their own class path with {@link java.util.ServiceLoader}, and not in an adapter's jar.
 */
public interface StandInVenue {
    /** It lists every symbol, with prices around this one, in ten-thousandths of a dollar. */
    int MID_PRICE = 5_000;

    /**
     * Listens at the addresses given, and returns a new adapter that will speak to it. Both may use only this loop and
     * this network, which reach no real venue.
     */
    VenueAdapter open(VenueAccess inMemory);
}
