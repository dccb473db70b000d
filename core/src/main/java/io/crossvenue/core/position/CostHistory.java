package io.crossvenue.core.position;

import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Basis;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * What a stake had cost at earlier times, where no trade recorded it. A moving average cannot be run backwards, so this books the kept trades again.
 * For size that is older than those, it looks for the first costs that lead to the present one.
 */
final class CostHistory {
    private final List<Entry> entries;
    private final long firstSize;
    /** If no entry closes any size, the present cost tells of a close that is older than all of them. */
    private final boolean closesAny;

    private final long leastMicros;
    /** It is below the least if no first cost fits. */
    private final long mostMicros;

    /**
     * A trade, or a correction if it says what the trade was before.
     *
     * @param heldBefore null if it does not say, as an adjustment never does
     */
    record Entry(
            long atMicros,
            long version,
            @Nullable Booking was,
            Booking now,
            @Nullable Basis heldBefore) {
        static final Comparator<Entry> IN_TIME =
                Comparator.comparingLong(Entry::atMicros).thenComparingLong(Entry::version);

        long size() {
            return now.size() - (was == null ? 0 : was.size());
        }

        long cashMicros() {
            return now.cashMicros() - (was == null ? 0 : was.cashMicros());
        }
    }

    /** Trades from before {@code keptSinceMicros} may have gaps, so they count only if the entries add up to the whole stake. */
    CostHistory(VenueStake stake, List<Entry> all, long keptSinceMicros) {
        boolean whole = sizeOf(all) == stake.cost().size()
                && all.stream().mapToLong(Entry::cashMicros).sum() == stake.cashMicros();
        entries = all.stream()
                .filter(entry -> whole || entry.atMicros >= keptSinceMicros)
                .sorted(Entry.IN_TIME)
                .toList();
        firstSize = stake.cost().size() - sizeOf(entries);
        Cost dearest = before(Long.MAX_VALUE, Sizes.valueMicros(Dollars.ONE, Math.abs(firstSize)));
        closesAny = dearest.boughtMicros() + dearest.soldMicros() > 0;
        long present = trace(stake.cost());
        leastMicros = firstSize == 0 ? 0 : leastWith(first -> trace(before(Long.MAX_VALUE, first)) >= present);
        mostMicros = firstSize == 0 ? 0 : leastWith(first -> trace(before(Long.MAX_VALUE, first)) > present) - 1;
    }

    /** Empty unless it is known to a millionth of a dollar for each contract. */
    OptionalLong basisBefore(long micros) {
        Cost least = before(micros, leastMicros);
        long doubtMicros = Math.abs(before(micros, mostMicros).basisMicros() - least.basisMicros());
        return leastMicros > mostMicros || doubtMicros > 1 + Sizes.totalMicros(1, Math.abs(least.size()))
                ? OptionalLong.empty()
                : OptionalLong.of(
                        before(micros, (leastMicros + mostMicros + 1) / 2).basisMicros());
    }

    private Cost before(long micros, long firstMicros) {
        Cost cost = new Cost(firstSize, Long.signum(firstSize) * firstMicros, 0, 0);
        for (int i = 0; i < entries.size() && entries.get(i).atMicros < micros; i++) {
            Entry entry = entries.get(i);
            cost = entry.was == null
                    ? cost.trade(entry.now.size(), entry.now.price())
                    : cost.corrected(entry.was, entry.now);
        }
        return cost;
    }

    /** The least first cost that passes the test, or one more than any can be. */
    private long leastWith(LongPredicate test) {
        long low = 0;
        long high = Sizes.valueMicros(Dollars.ONE, Math.abs(firstSize)) + 1;
        while (low < high) {
            long middle = (low + high) >>> 1;
            if (test.test(middle)) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    /** What is left of the first cost in a later one. It never falls as that rises. */
    private long trace(Cost cost) {
        return Math.abs(cost.basisMicros()) + (closesAny ? cost.boughtMicros() + cost.soldMicros() : 0);
    }

    private static long sizeOf(List<Entry> entries) {
        return entries.stream().mapToLong(Entry::size).sum();
    }
}
