package io.crossvenue.core.position;

import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Supplier;

/** The {@link RecentTrades#older} pages of all of a shard's positions. Beyond a bound, the position that has the most gives up its oldest. */
public final class OlderTrades {
    static final int TRADES_MAX = 1_000_000;

    private final Map<List<String>, Kept> byPosition = new HashMap<>();
    private final NavigableSet<Kept> byLength = new TreeSet<>(
            Comparator.comparingLong(Kept::trades).thenComparing(Kept::trader).thenComparing(Kept::contract));
    private long trades;

    /** One position's pages as bytes. It is stored. */
    @SuppressWarnings("ArrayRecordComponent") // Nothing changes the bytes.
    public record Row(String trader, String contract, byte[] pages) {
        @Override
        public boolean equals(Object other) {
            return other instanceof Row that
                    && trader.equals(that.trader)
                    && contract.equals(that.contract)
                    && Arrays.equals(pages, that.pages);
        }

        @Override
        public int hashCode() {
            return Arrays.hashCode(pages);
        }
    }

    private record Kept(String trader, String contract, List<TradePage> pages) {
        long trades() {
            return pages.get(pages.size() - 1).next() - pages.get(0).first();
        }
    }

    OlderTrades(List<Row> stored) {
        stored.forEach(row -> put(row.trader, row.contract, PositionFormat.readPages(row.pages)));
    }

    OlderTrades(OlderTrades other) {
        byPosition.putAll(other.byPosition);
        byLength.addAll(other.byLength);
        trades = other.trades;
    }

    /** As they are now. Any thread may ask for them later. */
    Supplier<List<Row>> frozen() {
        List<Kept> all = List.copyOf(byLength);
        return () -> all.stream()
                .map(kept -> new Row(kept.trader, kept.contract, PositionFormat.writePages(kept.pages)))
                .toList();
    }

    List<TradePage> of(String trader, String contract) {
        Kept kept = byPosition.get(List.of(trader, contract));
        return kept == null ? List.of() : kept.pages;
    }

    void put(String trader, String contract, List<TradePage> pages) {
        replace(new Kept(trader, contract, pages));
        while (trades > TRADES_MAX) {
            Kept longest = byLength.last();
            replace(new Kept(
                    longest.trader, longest.contract, List.copyOf(longest.pages.subList(1, longest.pages.size()))));
        }
    }

    private void replace(Kept next) {
        List<String> position = List.of(next.trader, next.contract);
        Kept old = byPosition.remove(position);
        if (old != null) {
            byLength.remove(old);
            trades -= old.trades();
        }
        if (!next.pages.isEmpty()) {
            byPosition.put(position, next);
            byLength.add(next);
            trades += next.trades();
        }
    }
}
