package io.crossvenue.api.http;

import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.order.Listing;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Splits an upload so that every symbol is given up in one stage and taken in the next. Between the two no new child
 * can go to such a symbol, so the check that none is live there has no race.
 */
final class SymbolMoves {
    /** With the contract's name, the symbol that it has between the stages in place of one that it is to take. */
    private static final String STAND_IN = "awaiting a symbol for ";

    private record Symbol(String venue, String text) {
        static Symbol of(Listing listing) {
            return new Symbol(listing.venue(), listing.symbol());
        }
    }

    private final Desk desk;
    private final Map<Symbol, String> owners = new HashMap<>();

    private SymbolMoves(Desk desk) {
        this.desk = desk;
    }

    /** One stage if no symbol passes between the rows. A row that both gives and takes is in both stages. */
    static List<List<Contract>> stages(Desk desk, List<Contract> rows) {
        return new SymbolMoves(desk).split(rows);
    }

    private List<List<Contract>> split(List<Contract> rows) {
        rows.stream()
                .map(row -> desk.contract(row.name()))
                .filter(Objects::nonNull)
                .forEach(old -> listings(old).forEach(listing -> owners.put(Symbol.of(listing), old.name())));
        Set<String> givers = new HashSet<>();
        for (Contract row : rows) {
            listings(row)
                    .filter(listing -> takes(row, listing))
                    .forEach(listing -> givers.add(owners.get(Symbol.of(listing))));
        }
        List<Contract> giving = new ArrayList<>();
        List<Contract> taking = new ArrayList<>();
        for (Contract row : rows) {
            if (listings(row).noneMatch(listing -> takes(row, listing))) {
                giving.add(row);
                continue;
            }
            taking.add(row);
            if (givers.contains(row.name())) {
                giving.add(withStandIns(row));
            }
        }
        return taking.isEmpty() ? List.of(giving) : List.of(giving, taking);
    }

    private Contract withStandIns(Contract row) {
        return row.with(
                row.title(),
                listings(row)
                        .map(listing -> takes(row, listing)
                                ? new Listing(listing.venue(), STAND_IN + row.name(), listing.outcome())
                                : listing)
                        .toList());
    }

    private boolean takes(Contract row, Listing listing) {
        return !owners.getOrDefault(Symbol.of(listing), row.name()).equals(row.name());
    }

    private Stream<Listing> listings(Contract contract) {
        return desk.venues().stream().map(venue -> contract.on(venue.name())).filter(Objects::nonNull);
    }
}
