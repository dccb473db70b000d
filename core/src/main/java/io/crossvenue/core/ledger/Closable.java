package io.crossvenue.core.ledger;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.desk.Trader;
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
import java.util.stream.Stream;

/**
 * What a reduce-only order may still send: its holder's position, less what the holder's children may yet close. That holds for each
 * venue's part, and for the net position, since routing makes opposite parts all the time.
 */
public final class Closable {
    private Closable() {}

    /**
     * Every unsettled child on this side counts, whatever its order, since any of them may fill first.
     *
     * @param except the number of an order whose children are left out, or 0
     */
    public static ClosingRoom room(Ledger ledger, PositionKey key, Terms terms, long except) {
        ClosingRoom all = onEveryVenue(ledger, key, terms.yesSide(), except);
        all.byVenue().keySet().removeIf(venue -> !terms.options().allows(venue));
        return mayPassFlat(ledger, key, terms) && !netCloseIsOut(ledger, key, terms.yesSide())
                ? new ClosingRoom(all.byVenue(), ClosingRoom.UNBOUNDED)
                : all;
    }

    /** Past its limit on daily loss, a trader may only reduce the net position. */
    private static boolean mayPassFlat(Ledger ledger, PositionKey key, Terms terms) {
        Trader trader = terms.closesOnePart() ? ledger.desk().trader(Holders.trader(key.holder())) : null;
        return terms.closesOnePart() && (trader == null || trader.broker() || trader.breachedAtMicros() == 0);
    }

    /** As {@link #room}, for any order on this side of YES. */
    public static ClosingRoom onEveryVenue(Ledger ledger, PositionKey key, Side side, long except) {
        Map<String, Long> left = new HashMap<>();
        TraderPosition position = ledger.positions().of(key.holder(), key.contract());
        // Carried size may be on any venue, where it would cancel what seems to be held there.
        long carried = Math.max(0, side.cost(position.carried()));
        position.parts()
                .forEach(part -> left.put(part.venue(), -side.cost(part.cost().size()) - carried));
        long net = ledger.rules().atLeast(LedgerRules.FROM_0_7_1) ? -side.cost(position.size()) : ClosingRoom.UNBOUNDED;
        for (Map.Entry<String, UnsettledChildren.Total> out :
                unsettled(ledger, key, side).entrySet()) {
            left.merge(out.getKey(), -out.getValue().size(), Long::sum);
            net -= out.getValue().size();
        }
        Order excepted = except == 0 ? null : ledger.orders().byNumber(except);
        for (Child child : excepted == null || excepted.isFinal() ? List.<Child>of() : excepted.unsettledChildren()) {
            left.merge(child.venue(), child.reserved() - child.itemised(), Long::sum);
            net += child.reserved() - child.itemised();
        }
        return new ClosingRoom(left, net);
    }

    /** The children of the holder's reduce-only orders that may yet trade on this side. */
    public static List<Child> children(Ledger ledger, PositionKey key, Side side) {
        List<Order> closes = ledger.orders().closing(key);
        return closes.isEmpty()
                ? List.of()
                : closes.stream()
                        .filter(close -> close.terms().yesSide() == side)
                        .flatMap(close -> close.unsettledChildren().stream())
                        .filter(child -> !child.state().ended())
                        .toList();
    }

    /** The holder's ordinary orders that have a child resting on this side, oldest first. */
    public static Stream<Order> offering(Ledger ledger, PositionKey key, Side side) {
        return totals(ledger, key).resting(key, side).stream().map(ledger.orders()::get);
    }

    /** The largest child that an ordinary order may send to the venue, so that no close passes flat by filling after it. */
    public static long roomBeside(Ledger ledger, PositionKey key, Terms terms, String venue) {
        if (!ledger.orders().anyClosing(key)) {
            return Long.MAX_VALUE;
        }
        UnsettledChildren.Total there = unsettled(ledger, key, terms.yesSide()).get(venue);
        long net = netRoomBeside(ledger, key, terms.yesSide());
        return there == null || there.closing() == 0
                ? net
                : Math.max(0, Math.min(net, room(ledger, key, terms, 0).on(venue)));
    }

    /** The same for all of the order's new children together. */
    public static long netRoomBeside(Ledger ledger, PositionKey key, Side side) {
        return ledger.rules().atLeast(LedgerRules.FROM_0_7_1) && netCloseIsOut(ledger, key, side)
                ? Math.max(0, onEveryVenue(ledger, key, side, 0).net())
                : Long.MAX_VALUE;
    }

    private static boolean netCloseIsOut(Ledger ledger, PositionKey key, Side side) {
        return unsettled(ledger, key, side).values().stream().anyMatch(total -> total.closingNet() > 0);
    }

    /** Whether the holder has a child on this side that does not rest, and so will soon fill or give its size back. */
    public static boolean takerIsOut(Ledger ledger, PositionKey key, Side side) {
        return unsettled(ledger, key, side).values().stream().anyMatch(total -> total.taking() > 0);
    }

    private static Map<String, UnsettledChildren.Total> unsettled(Ledger ledger, PositionKey key, Side side) {
        return totals(ledger, key).byVenue(key, side);
    }

    private static UnsettledChildren totals(Ledger ledger, PositionKey key) {
        return ledger.orders().indexesOf(Holders.trader(key.holder())).unsettled(key);
    }

    /** Throws a {@link Refusal} if a new or amended order has nothing to close. */
    static void require(Ledger ledger, PositionKey key, Terms terms, long amended) {
        ledger.positions().requireComplete();
        if (room(ledger, key, terms, amended).total() == 0 && !mayWait(ledger, key, terms)) {
            throw new Refusal(RefusalCode.NOTHING_TO_CLOSE, whyNothing(ledger, key, terms));
        }
    }

    /** A stop may protect a position that other closes are already offering. */
    private static boolean mayWait(Ledger ledger, PositionKey key, Terms terms) {
        return terms.options().extra().stopPrice() != 0
                && isHeld(ledger.positions().of(key.holder(), key.contract()), terms)
                && isHeldNet(ledger, key, terms);
    }

    private static boolean isHeldNet(Ledger ledger, PositionKey key, Terms terms) {
        return !ledger.rules().atLeast(LedgerRules.FROM_0_7_1)
                || mayPassFlat(ledger, key, terms)
                || terms.yesSide()
                                .cost(ledger.positions()
                                        .of(key.holder(), key.contract())
                                        .size())
                        < 0;
    }

    private static boolean isHeld(TraderPosition position, Terms terms) {
        return position.parts().stream()
                .anyMatch(part -> terms.yesSide().cost(part.cost().size()) < 0
                        && terms.options().allows(part.venue()));
    }

    private static String whyNothing(Ledger ledger, PositionKey key, Terms terms) {
        TraderPosition position = ledger.positions().of(key.holder(), key.contract());
        String notHeld = Holders.describe(key.holder()) + " is not " + (terms.yesSide() == Side.SELL ? "long" : "short")
                + " of " + key.contract();
        if (position.carried() != 0) {
            return "the position in " + key.contract()
                    + " is from before the upgrade, and has no venue until an operator gives it one with 'admin adjust --carried'";
        } else if (!isHeld(position, terms)) {
            return notHeld + " on any venue that the order may use";
        } else if (!isHeldNet(ledger, key, terms)) {
            return notHeld + " on all venues together; "
                    + (terms.closesOnePart()
                            ? "past the limit on daily loss, only the net position can be closed"
                            : "to close one venue's part, send an ioc order that names only that venue");
        }
        return "open orders may already close the position in " + key.contract() + "; cancel them first";
    }
}
