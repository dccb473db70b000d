package io.crossvenue.core.position;

import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.SortedRows;
import io.crossvenue.core.order.Listing;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The symbols that a shard's contracts have lost, by retiring or by an edit. A venue goes on speaking of those markets by them. Each
 * is kept until the name of the last contract to lose it is freed. Immutable.
 */
public final class FormerSymbols {
    private final SortedRows<Row> bySymbol;

    /**
     * It is stored.
     *
     * @param lastOrder the number of the shard's newest order when the contract lost the symbol
     * @param watched the contract retired with it and with positions, and no other has had it since, so a result under it is a correction
     */
    public record Row(String contract, Listing listing, long lastOrder, boolean watched) {}

    private FormerSymbols(SortedRows<Row> bySymbol) {
        this.bySymbol = bySymbol;
    }

    static FormerSymbols of(List<Row> stored) {
        Map<String, @Nullable Row> rows = new HashMap<>();
        stored.forEach(row -> rows.put(key(row.listing), row));
        return new FormerSymbols(new SortedRows<Row>().with(rows));
    }

    public Collection<Row> all() {
        return bySymbol.values();
    }

    /** Null unless a contract that has since lost the symbol may have had it when the order with this number entered. */
    public @Nullable String earlierHolder(String venue, String symbol, long orderNumber) {
        Row row = bySymbol.get(key(venue, symbol));
        return row != null && orderNumber <= row.lastOrder ? row.contract : null;
    }

    /** @param own tells whether a contract of the earlier desk is this shard's */
    FormerSymbols after(Desk before, Desk next, long lastOrder, Predicate<String> own, Predicate<String> traded) {
        Map<String, @Nullable Row> edits = new HashMap<>();
        if (!next.ends().freedSince(before.ends()).isEmpty()) {
            all().stream()
                    .filter(row -> !next.knowsContract(row.contract))
                    .forEach(row -> edits.put(key(row.listing), null));
        }
        List<String> changed = next.contractsChangedSince(before);
        for (String name : changed) {
            Contract now = next.contract(name);
            if (next.knowsContract(name) && own.test(name)) {
                listings(before, name).stream()
                        .filter(listing -> now == null || !listing.symbol().equals(now.symbolOn(listing.venue())))
                        .forEach(listing -> edits.put(
                                key(listing), new Row(name, listing, lastOrder, now == null && traded.test(name))));
            }
        }
        if (!all().isEmpty() || !edits.isEmpty()) {
            changed.forEach(name -> listings(next, name).forEach(listing -> stopWatching(key(listing), edits)));
        }
        return edits.isEmpty() ? this : new FormerSymbols(bySymbol.with(edits));
    }

    private void stopWatching(String key, Map<String, @Nullable Row> edits) {
        Row row = edits.containsKey(key) ? edits.get(key) : bySymbol.get(key);
        if (row != null && row.watched) {
            edits.put(key, new Row(row.contract, row.listing, row.lastOrder, false));
        }
    }

    private static List<Listing> listings(Desk desk, String name) {
        Contract contract = desk.contract(name);
        return contract == null
                ? List.of()
                : desk.venues().stream()
                        .flatMap(venue -> Stream.ofNullable(contract.on(venue.name())))
                        .toList();
    }

    private static String key(Listing listing) {
        return key(listing.venue(), listing.symbol());
    }

    /** No venue's name has a space. */
    private static String key(String venue, String symbol) {
        return venue + " " + symbol;
    }
}
