package io.crossvenue.api.http;

import io.crossvenue.api.json.Words;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.ContractState;
import io.crossvenue.core.desk.Desk;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A search of the desk's contracts. It visits them all, so run it off the loop.
 *
 * @param text in lower case; each of its words must be in the name or the title
 * @param event empty for any
 */
record ContractSearch(String text, @Nullable ContractState state, String event) {
    private static final int WORDS_MAX = 16;

    static ContractSearch of(Query query) {
        return new ContractSearch(
                query.text("q").strip().toLowerCase(Locale.ROOT),
                query.text("state").isEmpty() ? null : Words.choice("state", query.text("state"), ContractState.class),
                query.text("event"));
    }

    /** In the order of their {@link #key keys}. */
    Collection<Contract> in(Desk desk, long nowMicros) {
        if (text.isEmpty() && event.isEmpty() && state == null) {
            return desk.contracts();
        }
        List<String> words = List.of(text.split("\\s+", WORDS_MAX));
        Stream<Contract> selected = desk.contracts().stream()
                .filter(contract -> event.isEmpty() || event.equals(contract.event()))
                .filter(contract -> state == null || state == ContractState.of(desk, contract, nowMicros));
        if (text.isEmpty()) {
            return selected.toList(); // All have one rank, so the desk's own order will do.
        }
        return selected.filter(contract -> words.stream().allMatch(searched(contract)::contains))
                .map(contract -> Map.entry(key(contract), contract))
                .sorted(Map.Entry.comparingByKey())
                .map(Map.Entry::getValue)
                .toList();
    }

    /** An exact name comes first, then those that start with the text, and then the rest. */
    String key(Contract contract) {
        int rank = contract.name().equalsIgnoreCase(text)
                ? 0
                : text.isEmpty() || searched(contract).startsWith(text) ? 1 : 2;
        return rank + contract.name();
    }

    private static String searched(Contract contract) {
        return (contract.name() + " " + contract.title()).toLowerCase(Locale.ROOT);
    }
}
