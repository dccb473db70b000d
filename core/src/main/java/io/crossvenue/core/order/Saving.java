package io.crossvenue.core.order;

import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.money.Sizes;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * What an order's split saved against the best single venue on arrival. Both sides count the same size, each at its
 * best prices, so the order's limit cancels out.
 *
 * @param size the lesser of what the order traded and what that venue alone would have filled
 * @param micros net of fees; negative if the venue would have been cheaper
 */
public record Saving(long size, long micros) {
    private static final Comparator<Part> BEST_FIRST =
            Comparator.comparingDouble(Part::surplusEach).reversed();

    /** Size at one price, and what it saves against the order's limit, net of fees. */
    public record Part(long size, long surplusMicros) {
        private double surplusEach() {
            return (double) surplusMicros / size;
        }

        private long surplusOf(long some) {
            if (some == size) {
                return surplusMicros;
            }
            return BigDecimal.valueOf(surplusMicros)
                    .multiply(BigDecimal.valueOf(some))
                    .divide(BigDecimal.valueOf(size), 0, RoundingMode.FLOOR)
                    .longValueExact();
        }
    }

    /** The terms are those with which the order arrived. */
    public static Saving of(List<Part> traded, Arrival arrival, Terms terms) {
        long size = 0;
        for (Part part : traded) {
            size += part.size;
        }
        size = Math.min(size, arrival.bestSize());
        List<Part> bestFirst = new ArrayList<>(traded);
        bestFirst.sort(BEST_FIRST);
        return new Saving(size, surplusOfFirst(size, bestFirst) - surplusOfFirst(size, alone(arrival, terms)));
    }

    /** What the best venue would have filled, best first. What follows its known levels counts at its average price. */
    private static List<Part> alone(Arrival arrival, Terms terms) {
        List<Part> parts = new ArrayList<>();
        long size = arrival.bestSize();
        long surplus = arrival.bestSurplusMicros();
        for (Level level : arrival.levelsOfBestVenue()) {
            long surplusEach = terms.side().cost(terms.limit() * Dollars.MICROS_PER_PRICE_UNIT - level.netMicros());
            Part part = new Part(level.size(), Sizes.totalMicros(surplusEach, level.size()));
            parts.add(part);
            size -= part.size;
            surplus -= part.surplusMicros;
        }
        parts.add(new Part(size, surplus));
        return parts;
    }

    private static long surplusOfFirst(long size, List<Part> parts) {
        long micros = 0;
        long left = size;
        for (Part part : parts) {
            long some = Math.min(left, part.size);
            micros += some == 0 ? 0 : part.surplusOf(some);
            left -= some;
        }
        return micros;
    }
}
