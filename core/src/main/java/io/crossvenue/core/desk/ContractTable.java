package io.crossvenue.core.desk;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.order.Listing;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The desk's contracts, with an index of their symbols, so that an edit costs only what it changes. Immutable. */
final class ContractTable {
    static final ContractTable EMPTY = new ContractTable(new SortedRows<>(), SymbolIndex.EMPTY);

    final SortedRows<Contract> byName;

    private final SymbolIndex bySymbol;

    private ContractTable(SortedRows<Contract> byName, SymbolIndex bySymbol) {
        this.byName = byName;
        this.bySymbol = bySymbol;
    }

    ContractTable with(List<Contract> contracts) {
        Map<String, @Nullable Contract> edits = new LinkedHashMap<>();
        contracts.forEach(contract -> edits.put(contract.name(), contract));
        edits.entrySet().removeIf(edit -> Objects.equals(edit.getValue(), byName.get(edit.getKey())));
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
        for (String name : symbol == null ? List.<String>of() : bySymbol.candidates(symbol)) {
            Contract other = Objects.requireNonNull(byName.get(name));
            if (!name.equals(contract.name()) && Objects.equals(symbol, other.symbolOn(venue))) {
                throw new Refusal(
                        Refusal.Kind.INVALID, contract.name() + " and " + name + " have the same symbol on " + venue);
            }
        }
    }

    private ContractTable edited(Map<String, @Nullable Contract> edits) {
        if (edits.isEmpty()) {
            return this;
        }
        SymbolIndex.Edit index = bySymbol.new Edit();
        edits.forEach((name, contract) -> {
            List<String> before = symbols(byName.get(name));
            List<String> after = symbols(contract);
            if (!before.equals(after)) {
                before.forEach(symbol -> index.remove(symbol, name));
                after.forEach(symbol -> index.add(symbol, name));
            }
        });
        return new ContractTable(byName.with(edits), index.done());
    }

    private static List<String> symbols(@Nullable Contract contract) {
        if (contract == null) {
            return List.of();
        }
        return contract.listings().isEmpty()
                ? List.of(contract.name())
                : contract.listings().stream().map(Listing::symbol).toList();
    }
}
