package io.crossvenue.core.position;

import io.crossvenue.core.desk.Payout;
import io.crossvenue.core.desk.Resolution;
import io.crossvenue.core.order.Basis;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What one trader holds of one contract, and has paid for it.
 *
 * @param cost of all the parts together
 * @param parts one for each venue on which it has traded
 * @param carried size from before positions were kept, whose venue and cost are unknown
 * @param ordered the unfilled size of its open orders, whether or not they could trade all of it
 */
public record TraderPosition(Cost cost, List<Part> parts, long carried, OpenSizes ordered) {
    static final TraderPosition NONE = new TraderPosition(Cost.NONE, List.of(), 0, OpenSizes.NONE);

    /** One venue's share. Its cash is what was received there, less what was paid and the fees. */
    public record Part(String venue, Cost cost, long cashMicros, long feesMicros) {}

    public long size() {
        return cost.size() + carried;
    }

    /** Null if it holds nothing there. */
    public @Nullable Basis basisOn(String venue) {
        for (Part part : parts) {
            if (part.venue.equals(venue) && part.cost.size() != 0) {
                return new Basis(part.cost.size(), part.cost.basisMicros());
            }
        }
        return null;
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
        return change(
                trade.venue(), held -> held.trade(trade.size(), trade.price()), trade.cashMicros(), trade.feeMicros());
    }

    /** A trade that has been booked now has other figures. */
    TraderPosition corrected(Booking was, Booking now) {
        return change(
                now.venue(),
                held -> held.corrected(was, now),
                now.cashMicros() - was.cashMicros(),
                now.feeMicros() - was.feeMicros());
    }

    /** With so much more of an order that has these terms. */
    public TraderPosition plusOpen(Terms terms, long size) {
        return new TraderPosition(cost, parts, carried, ordered.plus(OpenSizes.of(terms, size), 1));
    }

    TraderPosition plusCarried(long size) {
        return new TraderPosition(cost, parts, carried + size, ordered);
    }

    TraderPosition onlyOpenOrders() {
        return new TraderPosition(Cost.NONE, List.of(), 0, ordered);
    }

    private TraderPosition change(String venue, UnaryOperator<Cost> change, long cashMicros, long feeMicros) {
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
                new Part(venue, change.apply(old.cost), old.cashMicros + cashMicros, old.feesMicros + feeMicros));
        return new TraderPosition(change.apply(cost), next, carried, ordered);
    }
}
