package io.crossvenue.core.plan;

import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Level;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Splits size over offers by price net of fees. */
public final class Planner {
    private Planner() {}

    /** What each contract of a part of a level costs the order, in millionths. */
    private interface CostEach {
        long of(Offer offer, Level level, long part);
    }

    /**
     * The part of each offer to take, cheapest first. Each venue's levels only get dearer, so taking the cheapest level
     * left, again and again, gives the most size at the least cost. A tie goes to the earlier offer.
     */
    public static List<Offer> split(List<Offer> offers, Side side, long size) {
        return split(offers, size, (offer, level, part) -> side.cost(level.netMicros()));
    }

    /**
     * The same, unless the rounding of fees makes another split cheaper. That matters for a few contracts, so the other
     * split ranks each level by what the part that it would take really costs.
     */
    public static List<Offer> splitWithRounding(List<Offer> offers, Terms terms, long size) {
        List<Offer> plain = split(offers, terms.side(), size);
        if (offers.size() < 2) {
            return plain;
        }
        List<Offer> rounded = split(
                offers,
                size,
                (offer, level, part) -> terms.side()
                        .cost(level.price() * Dollars.MICROS_PER_PRICE_UNIT
                                + terms.side().cost(offer.feeMicros(terms, level.price(), part) * Sizes.ONE / part)));
        return Offer.surplusMicros(rounded, terms) > Offer.surplusMicros(plain, terms) ? rounded : plain;
    }

    /**
     * A fraction that is taken on one venue leaves a fraction of the order, which the other venues may not trade. The order then
     * gives up the first, if that lets it fill more.
     */
    private static List<Offer> split(List<Offer> offers, long size, CostEach costEach) {
        List<Offer> legs = cheapestFirst(offers, size, costEach);
        long taken = Offer.size(legs);
        if (Sizes.isWhole(size - taken) || size - taken > Sizes.ONE) {
            return legs;
        }
        List<Offer> fine =
                legs.stream().filter(leg -> leg.rules().sizeStep() < Sizes.ONE).toList();
        List<Offer> fitted = cheapestFirst(fine, Offer.size(fine) + size - taken - Sizes.ONE, costEach);
        List<Offer> whole = offers.stream()
                .filter(offer -> offer.rules().sizeStep() == Sizes.ONE)
                .toList();
        fitted.addAll(cheapestFirst(whole, size - Offer.size(fitted), costEach));
        return Offer.size(fitted) > taken ? fitted : legs;
    }

    private static List<Offer> cheapestFirst(List<Offer> offers, long size, CostEach costEach) {
        int[] next = new int[offers.size()];
        int[] legOf = new int[offers.size()];
        List<Offer> legs = new ArrayList<>(2);
        for (long left = size; left > 0; ) {
            int best = -1;
            long bestCost = Long.MAX_VALUE;
            for (int i = 0; i < next.length; i++) {
                List<Level> levels = offers.get(i).levels();
                Level level = next[i] < levels.size() ? levels.get(next[i]) : null;
                long part = level == null ? 0 : partOf(offers.get(i), level, left);
                long cost = level == null || part == 0 ? Long.MAX_VALUE : costEach.of(offers.get(i), level, part);
                if (cost < bestCost) {
                    best = i;
                    bestCost = cost;
                }
            }
            if (best < 0) {
                break;
            }
            Offer offer = offers.get(best);
            if (next[best] == 0) {
                legOf[best] = legs.size();
                legs.add(new Offer(offer.book(), offer.rules(), new ArrayList<>(2)));
            }
            Level level = offer.levels().get(next[best]++);
            long part = partOf(offer, level, left);
            legs.get(legOf[best]).levels().add(withSize(level, part));
            left -= part;
        }
        return legs;
    }

    /** The offer that alone saves most against the limit, or null if there is none. */
    public static @Nullable Offer bestSingle(List<Offer> offers, Terms terms) {
        Offer best = null;
        long most = Long.MIN_VALUE;
        for (Offer offer : offers) {
            long surplus = offer.priced(terms).surplusMicros();
            if (surplus > most) {
                best = offer;
                most = surplus;
            }
        }
        return best;
    }

    /** How much of one split the other takes too, level by level. */
    public static long sharedSize(List<Offer> legs, List<Offer> others) {
        long size = 0;
        for (Offer leg : legs) {
            Offer other = Offer.on(leg.book(), others);
            for (int i = 0; other != null && i < leg.levels().size(); i++) {
                Level level = leg.levels().get(i);
                size += Math.min(level.size(), other.sizeAt(level.price()));
            }
        }
        return size;
    }

    /** What is left of the legs without a part of them. */
    public static List<Offer> without(List<Offer> legs, List<Offer> part) {
        List<Offer> left = new ArrayList<>(legs.size());
        for (Offer leg : legs) {
            Offer taken = Offer.on(leg.book(), part);
            List<Level> levels = leg.levels().stream()
                    .map(level -> withSize(level, level.size() - (taken == null ? 0 : taken.sizeAt(level.price()))))
                    .filter(level -> level.size() > 0)
                    .toList();
            if (!levels.isEmpty()) {
                left.add(new Offer(leg.book(), leg.rules(), levels));
            }
        }
        return left;
    }

    /** Both, as one leg for each book. */
    public static List<Offer> together(List<Offer> legs, List<Offer> more, Side side) {
        List<Offer> all = new ArrayList<>(legs);
        for (Offer added : more) {
            Offer known = Offer.on(added.book(), all);
            if (known == null) {
                all.add(added);
                continue;
            }
            Map<Long, Level> byCost = new TreeMap<>();
            Stream.concat(known.levels().stream(), added.levels().stream())
                    .forEach(level -> byCost.merge(
                            side.cost(level.price()), level, (one, other) -> withSize(one, one.size() + other.size())));
            all.set(all.indexOf(known), new Offer(known.book(), known.rules(), List.copyOf(byCost.values())));
        }
        return all;
    }

    private static long partOf(Offer offer, Level level, long left) {
        return Sizes.roundDown(Math.min(left, level.size()), offer.rules().sizeStep());
    }

    private static Level withSize(Level level, long size) {
        return size == level.size() ? level : new Level(level.venue(), level.price(), level.netMicros(), size);
    }
}
