package io.crossvenue.core.desk;

import io.crossvenue.core.order.Listing;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What the desk's history still tells of things that 0.5.0 did to contracts, and of which shards kept no record. */
public final class PastContracts {
    private static final String RETIREMENTS = new DeskChange.Retire(List.of()).what();

    private PastContracts() {}

    /** The last listing that the contract had on a venue where it now has none. Null unless the history shows that for sure. */
    public static @Nullable Listing lastListing(Desk desk, String name, String venue) {
        List<Revision> history = desk.history();
        boolean removalSeen = false;
        for (int i = history.size() - 1; i >= 0; i--) {
            RevisionSpan edit = new RevisionSpan(List.of(history.get(i)), true);
            Optional<Contract> named = edit.each(DeskChange.PutContracts.class)
                    .flatMap(put -> put.contracts().stream())
                    .filter(contract -> contract.name().equals(name))
                    .reduce((earlier, later) -> later);
            Listing listing = named.map(contract -> contract.on(venue)).orElse(null);
            boolean abridged = !edit.tellsAll(DeskChange.PutContracts::new);
            if (listing != null || (abridged && removalSeen)) {
                return desk.past().hasEveryEditAfter(history.get(i).number()) ? listing : null;
            }
            removalSeen |= abridged || named.isPresent();
        }
        return null;
    }

    /** The last time at which such a name may have been freed; 0 if none has. */
    public static long lastFreedMicros(Desk desk, Predicate<String> names) {
        List<Revision> history = desk.history();
        for (int i = history.size() - 1; i >= 0; i--) {
            RevisionSpan edit = new RevisionSpan(List.of(history.get(i)), true);
            if (!edit.tellsAll(DeskChange.FreeNames::new)
                    || edit.names(DeskChange.FreeNames.class, name -> name).stream()
                            .anyMatch(names)) {
                return history.get(i).atMicros();
            }
        }
        return 0;
    }

    /** When the last contract retired whose name has since been freed; 0 if none has. */
    public static long lastFreedRetirementMicros(Desk desk) {
        Set<Long> stillTaken =
                desk.ends().retired().stream().map(Retired::atMicros).collect(Collectors.toSet());
        return desk.history().stream()
                .filter(revision -> DeskChanges.each(revision.change(), DeskChange.class)
                        .anyMatch(part -> stillTaken.contains(revision.atMicros())
                                ? part instanceof DeskChange.Retire retire
                                        && retire.rows().stream()
                                                .anyMatch(row -> desk.ends().retired(row.contract()) == null)
                                : retires(part)))
                .mapToLong(Revision::atMicros)
                .max()
                .orElse(0);
    }

    private static boolean retires(DeskChange part) {
        return part instanceof DeskChange.Retire
                || (part instanceof DeskChange.Abridged rows && rows.what().equals(RETIREMENTS));
    }
}
