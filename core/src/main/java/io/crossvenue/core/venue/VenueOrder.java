package io.crossvenue.core.venue;

import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.Intent;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;

/**
 * A child in its venue's own terms.
 *
 * @param price in ten-thousandths of a dollar
 * @param sizeHundredths in hundredths of a contract, so 500 is 5 contracts
 * @param lastEntryMicros when a {@code deadline} venue must stop taking it, on that venue's clock; else 0
 * @param fence what {@link VenueConnection#fence} said when the child was planned
 * @param expireMicros when the venue must end it, on that venue's clock; 0 for never. It is a multiple of {@link
 *     Guarantees#expiryStepMicros}, and may have passed by the time that it arrives. An immediate child has one
 *     only under {@link Guarantees#withImmediateExpiry}.
 * @param madeMicros when the router made it, on the clock of {@code VenueAccess.clockMicros}. It bounds a search.
 * @param account a broker's name, a slash and its customer's account, which may be any text without control characters. It
 *     is empty for the desk's own traders. Only a call that enters the child is sure to have it.
 */
public record VenueOrder(
        String childId,
        String symbol,
        Side side,
        int price,
        long sizeHundredths,
        boolean immediate,
        long lastEntryMicros,
        boolean postOnly,
        String fence,
        long expireMicros,
        long madeMicros,
        String account) {

    /** One of the desk's own traders'. */
    public VenueOrder(
            String childId,
            String symbol,
            Side side,
            int price,
            long sizeHundredths,
            boolean immediate,
            long lastEntryMicros,
            boolean postOnly,
            String fence,
            long expireMicros,
            long madeMicros) {
        this(
                childId,
                symbol,
                side,
                price,
                sizeHundredths,
                immediate,
                lastEntryMicros,
                postOnly,
                fence,
                expireMicros,
                madeMicros,
                "");
    }

    /** One that has no expiry, and may be of any age. */
    public VenueOrder(
            String childId,
            String symbol,
            Side side,
            int price,
            long sizeHundredths,
            boolean immediate,
            long lastEntryMicros,
            boolean postOnly,
            String fence) {
        this(childId, symbol, side, price, sizeHundredths, immediate, lastEntryMicros, postOnly, fence, 0, 0);
    }

    public static VenueOrder of(Terms terms, Child child) {
        return of(terms, child, "");
    }

    public static VenueOrder of(Terms terms, Child child, String account) {
        Intent intent = child.intent();
        Outcome ordered = terms.outcome();
        Outcome listed = intent.listing().outcome();
        return new VenueOrder(
                child.id(),
                intent.listing().symbol(),
                ordered.side(terms.side(), listed),
                ordered.price(intent.price(), listed),
                intent.size(),
                !intent.resting(),
                intent.lastEntryMicros(),
                terms.options().postOnly(),
                intent.fence(),
                intent.expireMicros(),
                child.createdAtMicros(),
                account);
    }
}
