package io.crossvenue.core.desk;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the desk's history still tells of things that 0.5.0 did to contracts, and of which shards kept no record. */
public final class PastContracts {
    private static final String RETIREMENTS = new DeskChange.Retire(List.of()).what();

    private PastContracts() {}

    /** The last symbol that the contract had on the venue. Null if the history names none. */
    public static @Nullable String lastSymbol(Desk desk, String name, String venue) {
        return desk.history().stream()
                .flatMap(revision -> DeskChanges.each(revision.change(), DeskChange.PutContracts.class))
                .flatMap(put -> put.contracts().stream())
                .filter(contract -> contract.name().equals(name))
                .flatMap(contract -> Stream.ofNullable(contract.symbolOn(venue)))
                .reduce((earlier, later) -> later)
                .orElse(null);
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
