package io.crossvenue.server.admin;

import io.crossvenue.core.money.Dollars;
import java.util.List;

/**
 * A fill, or a correction of one, as one side recorded it. Its figures are the venue's own, which are of the opposite
 * outcome where it lists that.
 *
 * @param trade the side and the symbol, as in "buy RAIN-5"; empty if the line does not have them
 * @param figures size, price and fee, or empty for a bust that does not repeat them
 * @param atMicros the venue's time, if {@code venuesTime}; else when the desk heard of it
 */
record RecordedFill(
        boolean byVenue,
        Kind kind,
        String venue,
        String childId,
        String execId,
        String trade,
        String figures,
        long atMicros,
        boolean venuesTime) {
    enum Kind {
        FILL,
        BUST,
        PRICE,
        /** A venue's line for the child itself, which gives its fills their side and symbol. */
        ORDER
    }

    static String figures(long size, int price, long feeMicros) {
        return size + " at " + Dollars.priceText(price) + ", fee " + Dollars.moneyText(feeMicros);
    }

    List<String> child() {
        return List.of(venue, childId);
    }

    /** What both sides call it. */
    List<String> identity() {
        return List.of(venue, childId, execId, kind.name());
    }
}
