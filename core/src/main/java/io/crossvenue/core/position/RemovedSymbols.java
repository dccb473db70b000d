package io.crossvenue.core.position;

import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.order.Listing;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The symbols that have been taken from contracts which had traded. What is still held on those venues is held under them. */
public final class RemovedSymbols {
    private final Map<List<String>, Row> rows = new LinkedHashMap<>();

    /** It is stored. */
    public record Row(String contract, Listing listing) {}

    RemovedSymbols(List<Row> stored) {
        stored.forEach(row -> rows.put(List.of(row.contract, row.listing.venue()), row));
    }

    List<Row> all() {
        return List.copyOf(rows.values());
    }

    @Nullable
    Listing of(String contract, String venue) {
        Row row = rows.get(List.of(contract, venue));
        return row == null ? null : row.listing;
    }

    void deskChanged(Desk before, Desk next, Predicate<String> hasTraded) {
        for (String name : next.contractsChangedSince(before)) {
            Contract old = before.contract(name);
            Contract now = next.contract(name);
            if (old == null) {
                continue;
            }
            for (VenueTerms venue : before.venues()) {
                Listing listing = old.on(venue.name());
                if (now == null || now.on(venue.name()) != null) {
                    rows.remove(List.of(name, venue.name()));
                } else if (listing != null && hasTraded.test(name)) {
                    rows.put(List.of(name, venue.name()), new Row(name, listing));
                }
            }
        }
    }
}
