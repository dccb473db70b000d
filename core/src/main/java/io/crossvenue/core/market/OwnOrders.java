package io.crossvenue.core.market;

import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.order.Side;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The desk's own open children on one contract, which the feeds show as anyone's. A child is here from its intent until
 * it has ended, so unknown and cancelling ones count. All prices are of YES.
 */
public final class OwnOrders {
    /** The venue of a price that an order keeps for itself while it rests nowhere. */
    public static final String RESERVED = "";

    private final Map<String, Sides> resting = new HashMap<>();
    private final Map<String, Sides> taking = new HashMap<>();

    /** An open child, or a place kept for one under its order's id. */
    public record Own(long order, String id, String venue, Side side, int price, boolean resting) {}

    /** For each side, children by their price as a cost, so that the boldest come last. */
    private record Sides(NavigableMap<Long, Set<Own>> buys, NavigableMap<Long, Set<Own>> sells) {
        NavigableMap<Long, Set<Own>> of(Side side) {
            return side == Side.BUY ? buys : sells;
        }
    }

    public void add(Own own) {
        levels(own.resting ? resting : taking, own.venue, own.side)
                .computeIfAbsent(own.side.cost(own.price), price -> new LinkedHashSet<>())
                .add(own);
    }

    public void remove(Own own) {
        levels(own.resting ? resting : taking, own.venue, own.side)
                .computeIfPresent(
                        own.side.cost(own.price),
                        (price, level) -> level.remove(own) && level.isEmpty() ? null : level);
    }

    public Set<Own> restingAt(String venue, Side maker, int price) {
        return levels(resting, venue, maker).getOrDefault(maker.cost(price), Set.of());
    }

    /** The levels of resting children that a taker with this price would meet on the venue, the first one first. */
    public Collection<Set<Own>> inTheWay(String venue, Side taker, int price) {
        Side maker = taker.opposite();
        return levels(resting, venue, maker)
                .tailMap(maker.cost(price), true)
                .descendingMap()
                .values();
    }

    /** The furthest price that a taker may have on the venue without meeting a child that rests there. */
    public int takingReach(String venue, Side taker) {
        return (int) taker.cost(shortOf(resting.get(venue), taker));
    }

    /** The furthest price at which this side may rest, on any venue, without crossing the desk's other side. */
    public int uncrossedReach(Side side) {
        long reach = shortOf(null, side);
        for (Sides onVenue : resting.values()) {
            reach = Math.min(reach, shortOf(onVenue, side));
        }
        return (int) side.cost(reach);
    }

    /** The furthest price at which this side may rest on the venue, out of the way of takers that are going there. */
    public int reachClearOfTakers(String venue, Side side) {
        return (int) side.cost(shortOf(taking.get(venue), side));
    }

    /** As a cost to the side. */
    private static long shortOf(@Nullable Sides others, Side side) {
        return others == null || others.of(side.opposite()).isEmpty()
                ? side.cost(side == Side.BUY ? Dollars.ONE - 1 : 1)
                : -others.of(side.opposite()).lastKey() - 1;
    }

    private static NavigableMap<Long, Set<Own>> levels(Map<String, Sides> all, String venue, Side side) {
        return all.computeIfAbsent(venue, name -> new Sides(new TreeMap<>(), new TreeMap<>()))
                .of(side);
    }
}
