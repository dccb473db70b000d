package io.crossvenue.core.plan;

import io.crossvenue.core.order.Level;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Splits size over offers by price net of fees. */
public final class Planner {
    private Planner() {}

    /**
     * The part of each offer to take, cheapest first. Each venue's levels only get dearer, so taking the cheapest level
     * left, again and again, gives the most size at the least cost. A tie goes to the earlier offer.
     */
    public static List<Offer> split(List<Offer> offers, Side side, long size) {
        return split(offers, side, size, offer -> 0);
    }

    /** As if each contract of an offer cost that much more. */
    public static List<Offer> split(List<Offer> offers, Side side, long size, ToLongFunction<Offer> handicapMicros) {
        long[] handicaps = offers.stream().mapToLong(handicapMicros).toArray();
        Map<Integer, List<Level>> taken = new LinkedHashMap<>();
        int[] next = new int[offers.size()];
        for (long left = size; left > 0; ) {
            int best = -1;
            long bestCost = Long.MAX_VALUE;
            for (int i = 0; i < next.length; i++) {
                List<Level> levels = offers.get(i).levels();
                long cost = next[i] < levels.size()
                        ? side.cost(levels.get(next[i]).netMicros()) + handicaps[i]
                        : Long.MAX_VALUE;
                if (cost < bestCost) {
                    best = i;
                    bestCost = cost;
                }
            }
            if (best < 0) {
                break;
            }
            Level level = offers.get(best).levels().get(next[best]++);
            long part = Math.min(left, level.size());
            taken.computeIfAbsent(best, i -> new ArrayList<>())
                    .add(new Level(level.venue(), level.price(), level.netMicros(), part));
            left -= part;
        }
        List<Offer> legs = new ArrayList<>(taken.size());
        taken.forEach((i, levels) ->
                legs.add(new Offer(offers.get(i).book(), offers.get(i).rules(), levels)));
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
}
