package io.crossvenue.config;

import com.fasterxml.jackson.annotation.JsonCreator;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.order.Outcome;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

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
        Map<String, Outcome> outcomes = new LinkedHashMap<>();
        opposite.forEach(venue -> outcomes.put(venue, Outcome.NO));
        return new ContractEdit(name, title, null, null, symbols, outcomes, Set.of(), true, null)
                .applyTo(null, List.of());
    }
}
