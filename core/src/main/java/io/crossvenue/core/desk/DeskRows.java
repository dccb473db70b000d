package io.crossvenue.core.desk;

import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Tells which changes to the desk could undo which, by the rows that they set. */
public final class DeskRows {
    /** In place of a name, where history has kept only the number of a change's rows. */
    private static final String ANY = "\0";

    private enum Table {
        VENUES,
        CONTRACTS,
        RESULTS,
        ROLES,
        KEYS,
        LIMITS,
        KILLS
    }

    private record Row(Table table, String name) {}

    private DeskRows() {}

    /** Whether the change only stops things, as a kill or a revocation does. */
    public static boolean onlyStops(DeskChange change) {
        return parts(change).allMatch(DeskStop::fits);
    }

    /** Tells whether this change would undo another, were it saved after that one. One stop never undoes another. */
    public static Predicate<DeskChange> undoneBy(DeskChange change) {
        boolean stop = onlyStops(change);
        // Revoking one key takes nothing that a later change could have meant to give.
        Set<Row> own = parts(change)
                .filter(part -> !(part instanceof DeskChange.RevokeKey revoke)
                        || revoke.keyHash().isEmpty())
                .flatMap(DeskRows::rows)
                .collect(Collectors.toSet());
        Set<Table> tables = own.stream().map(Row::table).collect(Collectors.toSet());
        return other -> parts(other)
                .filter(part -> !(stop && DeskStop.fits(part)))
                .flatMap(DeskRows::rows)
                .anyMatch(row -> row.name.equals(ANY) ? tables.contains(row.table) : own.contains(row));
    }

    /** The rows that a change confirmed, as changes that would set them. Those that it only counts may be any of their kind. */
    public static DeskChange confirmedBy(DeskChange change, boolean named) {
        return new DeskChange.Together(DeskChanges.each(change, DeskChange.Confirmed.class)
                .map(DeskChange.Confirmed::rows)
                .filter(rows -> DeskChanges.isAbridged(rows) != named)
                .toList());
    }

    private static Stream<DeskChange> parts(DeskChange change) {
        return DeskChanges.each(change, DeskChange.class).filter(part -> !DeskChanges.isGuard(part));
    }

    private static Stream<Row> rows(DeskChange part) {
        if (part instanceof DeskChange.PutVenues put) {
            return put.venues().stream().map(venue -> new Row(Table.VENUES, venue.name()));
        } else if (part instanceof DeskChange.SetFee set) {
            return row(Table.VENUES, set.venue());
        } else if (part instanceof DeskChange.AnnounceFee announce) {
            return row(Table.VENUES, announce.venue());
        } else if (part instanceof DeskChange.WithdrawFee withdraw) {
            return row(Table.VENUES, withdraw.venue());
        } else if (part instanceof DeskChange.PutContracts put) {
            return put.contracts().stream().map(contract -> new Row(Table.CONTRACTS, contract.name()));
        } else if (part instanceof DeskChange.Retire retire) {
            return retire.rows().stream().map(retired -> new Row(Table.CONTRACTS, retired.contract()));
        } else if (part instanceof DeskChange.Resolve resolve) {
            return resolve.rows().stream()
                    .filter(payout -> !payout.reported())
                    .map(payout -> new Row(Table.RESULTS, payout.contract()));
        } else if (part instanceof DeskChange.CorrectResult correct) {
            return row(Table.RESULTS, correct.payout().contract());
        } else if (part instanceof DeskChange.WithdrawResults withdraw) {
            return row(Table.RESULTS, withdraw.contract());
        } else if (part instanceof DeskChange.PutTraders put) {
            return put.traders().stream()
                    .flatMap(trader ->
                            traderRows(trader.name(), !trader.keyHashes().isEmpty()));
        } else if (part instanceof DeskChange.AddKey add) {
            return row(Table.KEYS, add.trader());
        } else if (part instanceof DeskChange.RevokeKey revoke) {
            return row(Table.KEYS, revoke.trader());
        } else if (part instanceof DeskChange.SetLimits set) {
            return row(Table.LIMITS, set.trader());
        } else if (part instanceof DeskChange.SetKill set) {
            return row(Table.KILLS, set.kill().scope() + " " + set.kill().name());
        } else if (part instanceof DeskChange.Abridged rows) {
            return switch (rows.what()) {
                case DeskChange.Abridged.TRADERS -> traderRows(ANY, true);
                case DeskChange.Abridged.CONTRACTS -> row(Table.CONTRACTS, ANY);
                default -> Stream.empty();
            };
        }
        return Stream.empty();
    }

    private static Stream<Row> traderRows(String name, boolean withKeys) {
        return Stream.of(Table.ROLES, Table.LIMITS, Table.KEYS)
                .filter(table -> withKeys || table != Table.KEYS)
                .map(table -> new Row(table, name));
    }

    private static Stream<Row> row(Table table, String name) {
        return Stream.of(new Row(table, name));
    }
}
