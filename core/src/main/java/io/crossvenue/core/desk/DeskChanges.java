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
        each(change, DeskChange.Adjust.class).forEach(adjust -> adjust.rows().forEach(Adjustment::checked));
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
        } else if (change instanceof DeskChange.OfRows<?> put && rows(change) > NAMED_ROWS_MAX) {
            return new DeskChange.Abridged(put.what(), rows(change));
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
        } else if (change instanceof DeskChange.OfRows<?> put) {
            return put.rows().size();
        } else if (change instanceof DeskChange.CopyPart part) {
            return rows(part.slice());
        } else if (change instanceof DeskChange.PutHistory put) {
            return put.lines().stream()
                    .mapToInt(line -> rows(line.revision().change()))
                    .sum();
        }
        return isGuard(change) || change instanceof DeskChange.Confirmed ? 0 : 1;
    }

    /** Whether this part only says when the rest may be saved. */
    public static boolean isGuard(DeskChange part) {
        return part instanceof DeskChange.IfStillAt
                || part instanceof DeskChange.IfNotEditedSince
                || part instanceof DeskChange.IfNotSwitchedSince;
    }

    private static Stream<DeskChange> pieces(DeskChange part) {
        // An empty list is kept, since a desk with no list of revoked keys is an earlier release's.
        if (part instanceof DeskChange.OfRows<?> put && !put.rows().isEmpty()) {
            return cut(put, SLICE_ROWS);
        } else if (part instanceof DeskChange.PutHistory put) {
            return cut(put.lines(), 1, DeskChange.PutHistory::new);
        }
        return Stream.of(part);
    }

    static <T> Stream<DeskChange> cut(DeskChange.OfRows<T> put, int size) {
        return cut(put.rows(), size, put::with);
    }

    private static <T> Stream<DeskChange> cut(List<T> rows, int size, Function<List<T>, DeskChange> put) {
        return IntStream.iterate(0, from -> from < rows.size(), from -> from + size)
                .mapToObj(from -> put.apply(List.copyOf(rows.subList(from, Math.min(from + size, rows.size())))));
    }

    private static List<DeskChange> merged(List<DeskChange> alike) {
        DeskChange first = alike.get(0);
        if (first instanceof DeskChange.OfRows<?> put) {
            return List.of(merged(put, alike));
        } else if (first instanceof DeskChange.PutHistory) {
            return List.of(new DeskChange.PutHistory(
                    rowsOf(alike, DeskChange.PutHistory.class, DeskChange.PutHistory::lines)));
        }
        return alike;
    }

    @SuppressWarnings("unchecked") // They are all of the first one's class.
    private static <T> DeskChange merged(DeskChange.OfRows<T> first, List<DeskChange> alike) {
        return first.with(alike.stream()
                .flatMap(part -> ((DeskChange.OfRows<T>) part).rows().stream())
                .toList());
    }

    private static <P, T> List<T> rowsOf(List<DeskChange> puts, Class<P> kind, Function<P, List<T>> rows) {
        return puts.stream().map(kind::cast).map(rows).flatMap(List::stream).toList();
    }
}
