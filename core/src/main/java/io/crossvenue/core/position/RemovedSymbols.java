package io.crossvenue.core.position;

import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.VenueTerms;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The symbols that have been taken from contracts which had traded. What is still held on those venues is held under them. */
public final class RemovedSymbols {
    private final Map<List<String>, Row> rows = new LinkedHashMap<>();

    /** It is stored. */
    public record Row(String contract, String venue, String symbol) {}

    RemovedSymbols(List<Row> stored) {
        stored.forEach(row -> rows.put(List.of(row.contract, row.venue), row));
    }

    List<Row> all() {
        return List.copyOf(rows.values());
    }

    @Nullable
    String of(String contract, String venue) {
        Row row = rows.get(List.of(contract, venue));
        return row == null ? null : row.symbol;
    }

    void deskChanged(Desk before, Desk next, Predicate<String> hasTraded) {
        for (String name : next.contractsChangedSince(before)) {
            Contract old = before.contract(name);
            Contract now = next.contract(name);
            if (old == null) {
                continue;
            }
            for (VenueTerms venue : before.venues()) {
                String symbol = old.symbolOn(venue.name());
                if (now == null || now.on(venue.name()) != null) {
                    rows.remove(List.of(name, venue.name()));
                } else if (symbol != null && hasTraded.test(name)) {
                    rows.put(List.of(name, venue.name()), new Row(name, venue.name(), symbol));
                }
            }
        }
    }
}
