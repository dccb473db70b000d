package io.crossvenue.core.ledger;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.Holders;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.PositionKey;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.position.TraderPosition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What a reduce-only order may still send to each venue: its holder's position there, less what the holder's children may yet close. */
public final class Closable {
    private Closable() {}

    /**
     * For the venues that the terms allow. A size is negative where the children may already close too much.
     * Every unsettled child on this side counts, whatever
     * its order, since any of them may fill first.
     *
     * @param except the number of an order whose children are left out, or 0
     */
    public static Map<String, Long> byVenue(Ledger ledger, PositionKey key, Terms terms, long except) {
        Map<String, Long> left = onEveryVenue(ledger, key, terms.yesSide(), except);
        left.keySet().removeIf(venue -> !terms.options().allows(venue));
        return left;
    }

    /** As {@link #byVenue}, for any order on this side of YES. */
    public static Map<String, Long> onEveryVenue(Ledger ledger, PositionKey key, Side side, long except) {
        Map<String, Long> left = new HashMap<>();
        TraderPosition position = ledger.positions().of(key.holder(), key.contract());
        // Carried size may be on any venue, where it would cancel what seems to be held there.
        long carried = Math.max(0, side.cost(position.carried()));
        position.parts()
                .forEach(part -> left.put(part.venue(), -side.cost(part.cost().size()) - carried));
        unsettled(ledger, key, side).forEach((venue, total) -> left.merge(venue, -total.size(), Long::sum));
        Order excepted = except == 0 ? null : ledger.orders().byNumber(except);
        if (excepted != null && !excepted.isFinal()) {
            excepted.unsettledChildren()
                    .forEach(child -> left.merge(child.venue(), child.reserved() - child.itemised(), Long::sum));
        }
        return left;
    }

    public static long total(Ledger ledger, PositionKey key, Terms terms, long except) {
        return byVenue(ledger, key, terms, except).values().stream()
                .mapToLong(size -> Math.max(0, size))
                .sum();
    }

    /** The children of the holder's reduce-only orders that may yet trade on this side of the venue. */
    public static List<Child> children(Ledger ledger, PositionKey key, Side side, String venue) {
        List<Order> closes = ledger.orders().closing(key);
        return closes.isEmpty()
                ? List.of()
                : closes.stream()
                        .filter(close -> close.terms().yesSide() == side)
                        .flatMap(close -> close.unsettledChildren().stream())
                        .filter(child ->
                                child.venue().equals(venue) && !child.state().ended())
                        .toList();
    }

    /** The largest child that an ordinary order may send to the venue, so that no close there passes zero by filling after it. */
    public static long roomBeside(Ledger ledger, PositionKey key, Terms terms, String venue) {
        UnsettledChildren.Total there = !ledger.orders().anyClosing(key)
                ? null
                : unsettled(ledger, key, terms.yesSide()).get(venue);
        return there == null || there.closing() == 0
                ? Long.MAX_VALUE
                : Math.max(0, byVenue(ledger, key, terms, 0).getOrDefault(venue, 0L));
    }

    /** Whether the holder has a child on this side that does not rest, and so will soon fill or give its size back. */
    public static boolean takerIsOut(Ledger ledger, PositionKey key, Side side) {
        return unsettled(ledger, key, side).values().stream().anyMatch(total -> total.taking() > 0);
    }

    private static Map<String, UnsettledChildren.Total> unsettled(Ledger ledger, PositionKey key, Side side) {
        return ledger.orders()
                .indexesOf(Holders.trader(key.holder()))
                .unsettled(key)
                .byVenue(key, side);
    }

    /** Throws a {@link Refusal} if a new or amended order has nothing to close. */
    static void require(Ledger ledger, PositionKey key, Terms terms, long amended) {
        ledger.positions().requireComplete();
        if (total(ledger, key, terms, amended) == 0 && !mayWait(ledger, key, terms)) {
            throw new Refusal(
                    RefusalCode.NOTHING_TO_CLOSE,
                    whyNothing(ledger.positions().of(key.holder(), key.contract()), key, terms));
        }
    }

    /** A stop may protect a position that other closes are already offering. */
    private static boolean mayWait(Ledger ledger, PositionKey key, Terms terms) {
        return terms.options().extra().stopPrice() != 0
                && isHeld(ledger.positions().of(key.holder(), key.contract()), terms);
    }

    private static boolean isHeld(TraderPosition position, Terms terms) {
        return position.parts().stream()
                .anyMatch(part -> terms.yesSide().cost(part.cost().size()) < 0
                        && terms.options().allows(part.venue()));
    }

    private static String whyNothing(TraderPosition position, PositionKey key, Terms terms) {
        if (position.carried() != 0) {
            return "the position in " + key.contract()
                    + " is from before the upgrade, and has no venue until an operator gives it one with 'admin adjust --carried'";
        } else if (isHeld(position, terms)) {
            return "open orders may already close the position in " + key.contract() + "; cancel them first";
        }
        return Holders.describe(key.holder()) + " is not " + (terms.yesSide() == Side.SELL ? "long" : "short") + " of "
                + key.contract() + " on any venue that the order may use";
    }
}
