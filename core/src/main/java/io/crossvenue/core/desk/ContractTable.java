package io.crossvenue.core.desk;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.order.Listing;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The desk's contracts, with an index of their symbols, so that an edit costs only what it changes. Immutable. */
final class ContractTable {
    static final ContractTable EMPTY = new ContractTable(new SortedRows<>(), new SortedRows<>());

    final SortedRows<Contract> byName;

    /** The names of the contracts that have a symbol on any venue. Two venues may use one symbol for two markets. */
    private final SortedRows<List<String>> bySymbol;

    private ContractTable(SortedRows<Contract> byName, SortedRows<List<String>> bySymbol) {
        this.byName = byName;
        this.bySymbol = bySymbol;
    }

    ContractTable with(List<Contract> contracts) {
        Map<String, @Nullable Contract> edits = new LinkedHashMap<>();
        contracts.forEach(contract -> edits.put(contract.name(), contract));
        return edited(edits);
    }

    ContractTable without(List<String> names) {
        Map<String, @Nullable Contract> edits = new LinkedHashMap<>();
        names.forEach(name -> edits.put(name, null));
        return edited(edits);
    }

    /** Two contracts on one symbol would each count the other's size as free, and could trade with each other. */
    void requireOwnSymbol(Contract contract, String venue) {
        String symbol = contract.symbolOn(venue);
        for (String name : symbol == null ? List.<String>of() : owners(symbol)) {
            Contract other = Objects.requireNonNull(byName.get(name));
            if (!name.equals(contract.name()) && Objects.equals(symbol, other.symbolOn(venue))) {
                throw new Refusal(
                        Refusal.Kind.INVALID, contract.name() + " and " + name + " have the same symbol on " + venue);
            }
        }
    }

    private ContractTable edited(Map<String, @Nullable Contract> edits) {
        Map<String, @Nullable List<String>> index = new LinkedHashMap<>();
        edits.forEach((name, contract) -> {
            List<String> before = symbols(byName.get(name));
            List<String> after = symbols(contract);
            if (!before.equals(after)) {
                List<String> alone = List.of(name);
                for (String symbol : before) {
                    List<String> others = owners(index, symbol).stream()
                            .filter(owner -> !owner.equals(name))
                            .toList();
                    index.put(symbol, others.isEmpty() ? null : others);
                }
                for (String symbol : after) {
                    List<String> others = owners(index, symbol);
                    index.put(
                            symbol,
                            others.isEmpty()
                                    ? alone
                                    : Stream.concat(others.stream(), alone.stream())
                                            .toList());
                }
            }
        });
        return new ContractTable(byName.with(edits), bySymbol.with(index));
    }

    private List<String> owners(Map<String, @Nullable List<String>> edited, String symbol) {
        return edited.containsKey(symbol) ? Objects.requireNonNullElse(edited.get(symbol), List.of()) : owners(symbol);
    }

    private List<String> owners(String symbol) {
        return Objects.requireNonNullElse(bySymbol.get(symbol), List.of());
    }

    private static List<String> symbols(@Nullable Contract contract) {
        if (contract == null) {
            return List.of();
        }
        return contract.listings().isEmpty()
                ? List.of(contract.name())
                : contract.listings().stream().map(Listing::symbol).distinct().toList();
    }
}
