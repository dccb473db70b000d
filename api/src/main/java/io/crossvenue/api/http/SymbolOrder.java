package io.crossvenue.api.http;

import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.Desk;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** Orders an upload's contracts so that one which gives up a symbol is saved before the one that takes it. */
final class SymbolOrder {
    private record Symbol(String venue, String text) {}

    private SymbolOrder() {}

    /** Otherwise the rows keep their order. Those that pass symbols around a ring come out next to each other. */
    static List<Contract> giversFirst(Desk desk, List<Contract> rows) {
        Map<Symbol, Contract> givers = new HashMap<>();
        for (Contract row : rows) {
            Contract old = desk.contract(row.name());
            if (old != null) {
                symbols(desk, old).forEach(symbol -> givers.put(symbol, row));
            }
        }
        List<Contract> ordered = new ArrayList<>();
        Set<String> met = new HashSet<>();
        Deque<Contract> path = new ArrayDeque<>(); // A chain can be as long as the file, which rules out recursion.
        for (Contract row : rows) {
            if (met.add(row.name())) {
                path.push(row);
            }
            while (!path.isEmpty()) {
                symbols(desk, path.getFirst())
                        .map(givers::get)
                        .filter(giver -> giver != null && !met.contains(giver.name()))
                        .findFirst()
                        .ifPresentOrElse(
                                giver -> {
                                    met.add(giver.name());
                                    path.push(giver);
                                },
                                () -> ordered.add(path.pop()));
            }
        }
        return ordered;
    }

    private static Stream<Symbol> symbols(Desk desk, Contract contract) {
        return desk.venues().stream()
                .map(venue -> contract.on(venue.name()))
                .filter(Objects::nonNull)
                .map(listing -> new Symbol(listing.venue(), listing.symbol()));
    }
}
