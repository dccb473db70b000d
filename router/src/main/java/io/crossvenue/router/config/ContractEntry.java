package io.crossvenue.router.config;

import com.fasterxml.jackson.annotation.JsonCreator;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.order.Listing;
import io.crossvenue.core.order.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * A contract in the file, or just its name.
 *
 * @param symbols by venue; if there are none, it trades under its name on every venue that knows it
 * @param opposite the venues whose symbol is for its NO
 */
public record ContractEntry(String name, String title, Map<String, String> symbols, List<String> opposite) {
    public ContractEntry {
        Values.required("name", name);
        title = Objects.requireNonNullElse(title, "");
        symbols = Objects.requireNonNullElse(symbols, Map.of());
        opposite = Objects.requireNonNullElse(opposite, List.of());
        contract(name, title, symbols, opposite);
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static ContractEntry named(String name) {
        return new ContractEntry(name, "", Map.of(), List.of());
    }

    Contract contract() {
        return contract(name, title, symbols, opposite);
    }

    private static Contract contract(String name, String title, Map<String, String> symbols, List<String> opposite) {
        for (String venue : opposite) {
            Refusal.require(
                    symbols.containsKey(venue), "opposite names " + venue + ", where " + name + " has no symbol");
        }
        List<Listing> listings = new ArrayList<>();
        symbols.forEach((venue, symbol) ->
                listings.add(new Listing(venue, symbol, opposite.contains(venue) ? Outcome.NO : Outcome.YES)));
        return new Contract(name, title, List.copyOf(listings));
    }
}
