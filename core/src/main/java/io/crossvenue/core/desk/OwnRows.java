package io.crossvenue.core.desk;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What one copy of a forked desk has and another lacks: all that an operator needs to compare them, or to enter a dropped
 * copy's edits again.
 *
 * @param changes its revisions since the fork, as far as history has them
 * @param rows each as a change that would set it
 * @param lostCosts the contracts whose costs may not come back exactly if this copy is picked, since another copy has undone
 *     their adjustments
 */
public record OwnRows(DeskVersion copy, List<Revision> changes, List<DeskChange> rows, List<String> lostCosts) {
    /** Of each copy while the desk is forked, and otherwise of each that a pick has dropped. It is slow for a large desk. */
    public static List<OwnRows> in(Desk desk) {
        if (!desk.forked()) {
            return desk.keptCopies().entrySet().stream()
                    .map(dropped -> read(dropped.getKey(), dropped.getValue(), List.of()))
                    .toList();
        }
        List<Desk> copies = DeskCopies.in(desk);
        return copies.stream()
                .map(copy -> {
                    List<Desk> others =
                            copies.stream().filter(other -> !other.equals(copy)).toList();
                    return read(
                            copy.version(),
                            of(copy, others),
                            others.stream()
                                    .map(other -> new DeskRewind(other, copy))
                                    .flatMap(rewind -> rewind.undoneIn().stream())
                                    .distinct()
                                    .toList());
                })
                .toList();
    }

    /** In the form in which a desk stores it. */
    static DeskChange of(Desk copy, List<Desk> others) {
        int shared = others.stream()
                .mapToInt(other -> copy.past().lastSharedWith(other.past()))
                .min()
                .orElseThrow();
        DeskChange history = new DeskChange.PutHistory(copy.past().lines().stream()
                .filter(line -> line.version().revision() > shared)
                .map(DeskHistory.Line::abridged)
                .toList());
        List<Set<DeskChange>> theirs = others.stream()
                .map(other -> singleRows(other.whole()).collect(Collectors.toSet()))
                .toList();
        Stream<DeskChange> own =
                singleRows(copy.whole()).filter(row -> !theirs.stream().allMatch(rows -> rows.contains(row)));
        return new DeskChange.Together(Stream.concat(Stream.of(history), own).toList());
    }

    private static OwnRows read(DeskVersion copy, DeskChange stored, List<String> lostCosts) {
        return new OwnRows(
                copy,
                DeskChanges.each(stored, DeskChange.PutHistory.class)
                        .flatMap(put -> put.lines().stream())
                        .map(DeskHistory.Line::revision)
                        .toList(),
                singleRows(stored).toList(),
                lostCosts);
    }

    private static Stream<DeskChange> singleRows(DeskChange tables) {
        return DeskChanges.each(tables, DeskChange.class).flatMap(part -> {
            if (part instanceof DeskChange.OfRows<?> table) {
                return DeskChanges.cut(table, 1);
            } else if (part instanceof DeskChange.PutVenues put) {
                return put.venues().stream().map(venue -> new DeskChange.PutVenues(List.of(venue)));
            }
            return part instanceof DeskChange.PutHistory || part instanceof DeskChange.CopyPart
                    ? Stream.empty()
                    : Stream.of(part);
        });
    }
}
