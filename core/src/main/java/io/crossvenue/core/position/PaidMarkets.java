package io.crossvenue.core.position;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.SortedRows;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Tells which {@link Settlements} a read from the start has: all the rows of each contract whose name is taken, and no other. A read
 * takes many calls, so a contract whose name has just been freed is remembered for the reads that began before. Immutable.
 */
public final class PaidMarkets {
    static final PaidMarkets NONE = new PaidMarkets(new SortedRows<>(), List.of(), 0);

    private final SortedRows<Market> taken;

    /** The latest to be freed, oldest first. */
    private final List<Market> freed;

    /** How many were ever freed. */
    final long freedCount;

    /**
     * The numbers between which one contract's rows lie. An earlier or a later contract may have had its name.
     *
     * @param freedAtMicros when the leader found that its name was freed; 0 until then
     */
    public record Market(String contract, long first, long last, long freedAtMicros) {
        boolean has(long number) {
            return first <= number && number <= last;
        }
    }

    /**
     * It is stored.
     *
     * @param neededThrough each page up to this row has been found to have a row that must stay
     */
    public record State(List<Market> taken, List<Market> freed, long freedCount, long neededThrough) {}

    private PaidMarkets(SortedRows<Market> taken, List<Market> freed, long freedCount) {
        this.taken = taken;
        this.freed = freed;
        this.freedCount = freedCount;
    }

    static PaidMarkets of(State stored) {
        Map<String, @Nullable Market> byName = new HashMap<>();
        stored.taken.forEach(market -> byName.put(market.contract, market));
        return new PaidMarkets(new SortedRows<Market>().with(byName), stored.freed, stored.freedCount);
    }

    State stored(long neededThrough) {
        return new State(List.copyOf(taken.values()), freed, freedCount, neededThrough);
    }

    /** The contract has this row, which may be its first. */
    PaidMarkets paying(String contract, long number) {
        return taken.get(contract) != null
                ? this
                : new PaidMarkets(
                        taken.with(Map.of(contract, new Market(contract, number, Long.MAX_VALUE, 0))),
                        freed,
                        freedCount);
    }

    /** Any later row under these names is another contract's. */
    PaidMarkets freeing(Collection<String> names, long lastNumber) {
        List<Market> all = new ArrayList<>(freed);
        Map<String, @Nullable Market> gone = new HashMap<>();
        for (String name : names) {
            Market market = taken.get(name);
            if (market != null) {
                gone.put(name, null);
                all.add(new Market(name, market.first, lastNumber, 0));
            }
        }
        return gone.isEmpty() ? this : new PaidMarkets(taken.with(gone), all, freedCount + all.size() - freed.size());
    }

    /** With no contract. It ends the reads that are under way. */
    PaidMarkets cleared() {
        return new PaidMarkets(new SortedRows<>(), List.of(), freedCount + 1);
    }

    /** Whether one has been freed since the last call of {@link #aged}. */
    boolean anyUndated() {
        return !freed.isEmpty() && freed.get(freed.size() - 1).freedAtMicros == 0;
    }

    List<Market> freedBefore(long micros) {
        return freed.stream()
                .takeWhile(market -> market.freedAtMicros != 0 && market.freedAtMicros < micros)
                .toList();
    }

    /** Forgets so many of the oldest that were freed, and dates the newest. */
    PaidMarkets aged(int forgotten, long nowMicros) {
        List<Market> left = freed.stream()
                .skip(forgotten)
                .map(market -> market.freedAtMicros == 0
                        ? new Market(market.contract, market.first, market.last, nowMicros)
                        : market)
                .toList();
        return new PaidMarkets(taken, left, freedCount);
    }

    /** The rows that some read may still want. */
    Predicate<Settlement> needed() {
        return covered(freedCount - freed.size());
    }

    /** The rows of a read that began when so many had been freed. Throws a {@link Refusal} if some may have gone. */
    Predicate<Settlement> covered(long freedAtStart) {
        long since = freedCount - freedAtStart;
        if (since < 0 || since > freed.size()) {
            throw new Refusal(
                    Refusal.Kind.CONFLICT,
                    "the read of all settlements took too long, or a restore or a pick came in between; read them again");
        }
        Map<String, List<Market>> late =
                freed.stream().skip(freed.size() - since).collect(Collectors.groupingBy(Market::contract));
        return row -> {
            Market market = taken.get(row.contract());
            return (market != null && market.has(row.number()))
                    || late.getOrDefault(row.contract(), List.of()).stream().anyMatch(old -> old.has(row.number()));
        };
    }
}
