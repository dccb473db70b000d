package io.crossvenue.core.position;

import io.crossvenue.core.desk.Payout;
import io.crossvenue.core.desk.Resolution;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one trader holds of one contract, and has paid for it.
 *
 * @param cost of all the parts together
 * @param parts one for each venue on which it has traded
 * @param carried size from before positions were kept, whose venue and cost are unknown
 * @param ordered the unfilled size of its open orders, whether or not they could trade all of it
 * @param bookedMicros the latest time of any of its bookings; 0 if a release up to 0.5.0 made them all
 * @param carriedOn the venues that may hold the carried size
 */
public record TraderPosition(
        Cost cost, List<Part> parts, long carried, OpenSizes ordered, long bookedMicros, List<String> carriedOn) {
    static final TraderPosition NONE = new TraderPosition(Cost.NONE, List.of(), 0, OpenSizes.NONE);

    TraderPosition(Cost cost, List<Part> parts, long carried, OpenSizes ordered) {
        this(cost, parts, carried, ordered, 0, List.of());
    }

    /** One venue's share. Its cash is what was received there, less what was paid and the fees. */
    public record Part(String venue, Cost cost, long cashMicros, long feesMicros) {}

    public long size() {
        return cost.size() + carried;
    }

    Cost costOn(String venue) {
        for (Part part : parts) {
            if (part.venue.equals(venue)) {
                return part.cost;
            }
        }
        return Cost.NONE;
    }

    public long open(Side side) {
        return tradable().all(side);
    }

    /** What the open orders may yet trade. Together, the reduce-only ones can trade no more than the venues hold. */
    public OpenSizes tradable() {
        if (ordered.closingBuy() == 0 && ordered.closingSell() == 0) {
            return ordered;
        }
        return new OpenSizes(ordered.buy(), ordered.sell(), closable(Side.BUY), closable(Side.SELL));
    }

    private long closable(Side side) {
        return Math.min(
                ordered.closing(side),
                parts.stream()
                        .mapToLong(part -> Math.max(0, -side.cost(part.cost.size())))
                        .sum());
    }

    /** What an order adds to {@link #ordered}. */
    public static long unfilled(@Nullable Order order) {
        if (order == null || order.isFinal()) {
            return 0;
        }
        Terms amending = order.amending();
        return Math.max(0, Math.max(order.terms().size(), amending == null ? 0 : amending.size()) - order.filled());
    }

    /** The position once each venue that has a result has paid. Results can be corrected, so this is never stored. */
    public TraderPosition paidOut(Resolution results) {
        TraderPosition paid = this;
        for (int i = 0; !results.isEmpty() && i < parts.size(); i++) {
            Part part = parts.get(i);
            Payout payout = results.on(part.venue);
            paid = payout == null ? paid : paid.plus(new Booking(part.venue, -part.cost.size(), payout.price(), 0));
        }
        return paid;
    }

    /** It has neither trades nor open orders, and so is not kept. */
    boolean isEmpty() {
        return !hasTraded() && ordered.isEmpty();
    }

    /** False if it has only open orders. */
    public boolean hasTraded() {
        return !parts.isEmpty() || carried != 0;
    }

    TraderPosition plus(Booking trade) {
        return after(Posting.of(trade));
    }

    /** With so much more of an order that has these terms. */
    public TraderPosition plusOpen(Terms terms, long size) {
        return new TraderPosition(
                cost, parts, carried, ordered.plus(OpenSizes.of(terms, size), 1), bookedMicros, carriedOn);
    }

    TraderPosition plusCarried(long size) {
        return new TraderPosition(cost, parts, carried + size, ordered, bookedMicros, carriedOn);
    }

    /** Its carried size may be on these venues, unless it has been told before. */
    TraderPosition perhapsCarriedOn(List<String> venues) {
        return carried == 0 || !carriedOn.isEmpty()
                ? this
                : new TraderPosition(cost, parts, carried, ordered, bookedMicros, venues);
    }

    TraderPosition bookedAt(long micros) {
        return new TraderPosition(cost, parts, carried, ordered, Math.max(bookedMicros, micros), carriedOn);
    }

    /** With the other's open orders in place of its own. */
    TraderPosition withOrdersOf(TraderPosition other) {
        return new TraderPosition(cost, parts, carried, other.ordered, bookedMicros, carriedOn);
    }

    /** As releases up to 0.5.0 kept it. */
    TraderPosition withoutRecords() {
        return new TraderPosition(
                cost.withoutRecords(),
                parts.stream()
                        .map(part -> new Part(part.venue, part.cost.withoutRecords(), part.cashMicros, part.feesMicros))
                        .toList(),
                carried,
                ordered);
    }

    TraderPosition onlyOpenOrders() {
        return NONE.withOrdersOf(this);
    }

    TraderPosition after(Posting posting) {
        String venue = posting.now().venue();
        List<Part> next = new ArrayList<>(parts);
        int place = 0;
        while (place < next.size() && !next.get(place).venue.equals(venue)) {
            place++;
        }
        if (place == next.size()) {
            next.add(new Part(venue, Cost.NONE, 0, 0));
        }
        Part old = next.get(place);
        next.set(
                place,
                new Part(
                        venue,
                        posting.applyTo(old.cost, Posting.Lot::onVenue),
                        old.cashMicros + posting.cashMicros(),
                        old.feesMicros + posting.feeMicros()));
        return new TraderPosition(
                posting.applyTo(cost, Posting.Lot::overall), next, carried, ordered, bookedMicros, carriedOn);
    }
}
