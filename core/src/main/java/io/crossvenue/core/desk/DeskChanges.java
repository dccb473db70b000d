package io.crossvenue.core.desk;

import io.crossvenue.core.Refusal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Takes changes to the desk apart: into their parts, into slices that each fit a message, and into short records. */
public final class DeskChanges {
    /** The rows in one message or log entry. */
    public static final int SLICE_ROWS = 500;

    /** History names this many rows of a change, and only counts those of a larger one. */
    public static final int NAMED_ROWS_MAX = 5;

    private DeskChanges() {}

    /** The parts of this kind, at any depth, in order. */
    public static <T extends DeskChange> Stream<T> each(DeskChange change, Class<T> kind) {
        return change instanceof DeskChange.Together all
                ? all.changes().stream().flatMap(part -> each(part, kind))
                : Stream.of(change).filter(kind::isInstance).map(kind::cast);
    }

    /** Throws a {@link Refusal} unless every part is valid as input. Whether it fits the desk is the desk's to say. */
    public static void check(DeskChange change) {
        each(change, DeskChange.PutVenues.class).forEach(put -> put.venues().forEach(VenueTerms::checked));
        each(change, DeskChange.PutContracts.class)
                .forEach(put -> put.contracts().forEach(Contract::checked));
        each(change, DeskChange.PutTraders.class).forEach(put -> put.traders().forEach(Trader::checked));
        each(change, DeskChange.SetLimits.class).forEach(set -> set.limits().checked());
        each(change, DeskChange.AnnounceFee.class).forEach(set -> set.fee().checked());
    }

    public static boolean fitsOneSlice(DeskChange change) {
        return rows(change) <= SLICE_ROWS;
    }

    /** {@link #join} gives back a change with the same effect. */
    public static List<DeskChange> slices(DeskChange change) {
        List<DeskChange> slices = new ArrayList<>();
        List<DeskChange> slice = new ArrayList<>();
        int rows = 0;
        for (DeskChange piece :
                each(change, DeskChange.class).flatMap(DeskChanges::pieces).toList()) {
            if (rows + rows(piece) > SLICE_ROWS && !slice.isEmpty()) {
                slices.add(new DeskChange.Together(slice));
                slice = new ArrayList<>();
                rows = 0;
            }
            slice.add(piece);
            rows += rows(piece);
        }
        slices.add(new DeskChange.Together(slice));
        return slices;
    }

    /** Rows that were cut apart are put together again, because some are valid only together. */
    public static DeskChange join(List<DeskChange> slices) {
        List<DeskChange> parts =
                each(new DeskChange.Together(slices), DeskChange.class).toList();
        List<DeskChange> joined = new ArrayList<>();
        int from = 0;
        for (int to = 1; to <= parts.size(); to++) {
            if (to == parts.size() || !parts.get(from).getClass().isInstance(parts.get(to))) {
                joined.addAll(merged(parts.subList(from, to)));
                from = to;
            }
        }
        return new DeskChange.Together(joined);
    }

    /** The hashes of the keys that the change gives to someone. */
    public static Stream<String> keysGiven(DeskChange change) {
        return Stream.concat(
                each(change, DeskChange.AddKey.class).map(DeskChange.AddKey::keyHash),
                each(change, DeskChange.PutTraders.class)
                        .flatMap(put -> put.traders().stream())
                        .flatMap(trader -> trader.keyHashes().stream()));
    }

    /** Whether the change could have taken a key or a role from this trader. */
    public static boolean mayRevoke(DeskChange change, String trader) {
        return each(change, DeskChange.class)
                .anyMatch(part -> (part instanceof DeskChange.RevokeKey revoke
                                && revoke.trader().equals(trader))
                        || (part instanceof DeskChange.PutTraders put
                                && put.traders().stream()
                                        .anyMatch(each -> each.name().equals(trader)))
                        || (part instanceof DeskChange.Abridged rows
                                && rows.what().equals(DeskChange.Abridged.TRADERS)));
    }

    static DeskChange abridged(DeskChange change) {
        if (change instanceof DeskChange.Together all) {
            return new DeskChange.Together(
                    all.changes().stream().map(DeskChanges::abridged).toList());
        } else if (change instanceof DeskChange.PutContracts && rows(change) > NAMED_ROWS_MAX) {
            return new DeskChange.Abridged(DeskChange.Abridged.CONTRACTS, rows(change));
        } else if (change instanceof DeskChange.PutTraders && rows(change) > NAMED_ROWS_MAX) {
            return new DeskChange.Abridged(DeskChange.Abridged.TRADERS, rows(change));
        } else if (change instanceof DeskChange.PutRevokedKeys && rows(change) > NAMED_ROWS_MAX) {
            return new DeskChange.Abridged(DeskChange.Abridged.REVOKED_KEYS, rows(change));
        }
        return change;
    }

    static boolean isAbridged(DeskChange change) {
        return !fitsOneSlice(change)
                || each(change, DeskChange.Abridged.class).findAny().isPresent();
    }

    private static int rows(DeskChange change) {
        if (change instanceof DeskChange.Together all) {
            return all.changes().stream().mapToInt(DeskChanges::rows).sum();
        } else if (change instanceof DeskChange.PutContracts put) {
            return put.contracts().size();
        } else if (change instanceof DeskChange.PutTraders put) {
            return put.traders().size();
        } else if (change instanceof DeskChange.PutRevokedKeys put) {
            return put.keyHashes().size();
        } else if (change instanceof DeskChange.PutHistory put) {
            return put.lines().stream()
                    .mapToInt(line -> rows(line.revision().change()))
                    .sum();
        }
        return change instanceof DeskChange.IfStillAt || change instanceof DeskChange.Confirmed ? 0 : 1;
    }

    private static Stream<DeskChange> pieces(DeskChange part) {
        if (part instanceof DeskChange.PutContracts put) {
            return cut(put.contracts(), SLICE_ROWS, DeskChange.PutContracts::new);
        } else if (part instanceof DeskChange.PutTraders put) {
            return cut(put.traders(), SLICE_ROWS, DeskChange.PutTraders::new);
        } else if (part instanceof DeskChange.PutRevokedKeys put
                && !put.keyHashes().isEmpty()) {
            // An empty list is kept, since a desk with none is an earlier release's.
            return cut(put.keyHashes(), SLICE_ROWS, DeskChange.PutRevokedKeys::new);
        } else if (part instanceof DeskChange.PutHistory put) {
            return cut(put.lines(), 1, DeskChange.PutHistory::new);
        }
        return Stream.of(part);
    }

    private static <T> Stream<DeskChange> cut(List<T> rows, int size, Function<List<T>, DeskChange> put) {
        return IntStream.iterate(0, from -> from < rows.size(), from -> from + size)
                .mapToObj(from -> put.apply(List.copyOf(rows.subList(from, Math.min(from + size, rows.size())))));
    }

    private static List<DeskChange> merged(List<DeskChange> alike) {
        DeskChange first = alike.get(0);
        if (first instanceof DeskChange.PutContracts) {
            return List.of(new DeskChange.PutContracts(
                    rowsOf(alike, DeskChange.PutContracts.class, DeskChange.PutContracts::contracts)));
        } else if (first instanceof DeskChange.PutTraders) {
            return List.of(new DeskChange.PutTraders(
                    rowsOf(alike, DeskChange.PutTraders.class, DeskChange.PutTraders::traders)));
        } else if (first instanceof DeskChange.PutRevokedKeys) {
            return List.of(new DeskChange.PutRevokedKeys(
                    rowsOf(alike, DeskChange.PutRevokedKeys.class, DeskChange.PutRevokedKeys::keyHashes)));
        } else if (first instanceof DeskChange.PutHistory) {
            return List.of(new DeskChange.PutHistory(
                    rowsOf(alike, DeskChange.PutHistory.class, DeskChange.PutHistory::lines)));
        }
        return alike;
    }

    private static <P, T> List<T> rowsOf(List<DeskChange> puts, Class<P> kind, Function<P, List<T>> rows) {
        return puts.stream().map(kind::cast).map(rows).flatMap(List::stream).toList();
    }
}
