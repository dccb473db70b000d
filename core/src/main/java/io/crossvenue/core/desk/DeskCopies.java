package io.crossvenue.core.desk;

import io.crossvenue.core.Refusal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Decides between copies of the desk. A copy that has all of another's revisions replaces it. If each has revisions that
 * the other lacks, the desk has <b>forked</b>, and no row is merged. A forked desk holds every copy whole until an operator
 * picks one. Meanwhile it shows the rows of one copy, with the kills and revocations of all and the desk's own switch on.
 *
 * <p>Its version depends only on the copies, so any router or leader may work it out, and keys can be checked while shard 0 is away.
 */
public final class DeskCopies {
    /** The author of the revision that marks a fork. No trader can have this name. */
    public static final String AUTHOR = "desk fork";

    public static final String FORKED =
            "the desk's settings have forked, so trading has stopped and they cannot be edited."
                    + " An operator must compare the copies with 'crossvenue admin copies', and keep one with 'crossvenue admin pick COPY'";

    /** A pick names so many versions of each dropped copy. An older one that turns up is a new fork. */
    private static final int DROPPED_VERSIONS_MAX = 1_000;

    private static final Comparator<Desk> LAST_CHANGED_FIRST = Comparator.comparingLong(DeskCopies::changedMicros)
            .thenComparingLong(desk -> desk.version().hash())
            .reversed();

    private DeskCopies() {}

    /** A router's desk, once it has met another. In a fork it shows the copy that changed last, as every router's does. */
    public static Desk ofRouter(Desk own, Desk met) {
        List<Desk> copies = newest(own, met);
        return showing(copies.get(0), copies);
    }

    /** A shard's desk, once it has met another. In a fork it keeps to its own copy, so that its positions change only by the pick. */
    public static Desk ofShard(Desk own, Desk met) {
        List<Desk> copies = newest(own, met);
        DeskVersion shown = in(own).get(0).version();
        return showing(
                copies.stream()
                        .filter(copy -> copy.past().supersedes(shown))
                        .findFirst()
                        .orElse(copies.get(0)),
                copies);
    }

    /** The copies that a forked desk holds, beginning with the one that it shows. Any other desk is its own only copy. */
    public static List<Desk> in(Desk desk) {
        return desk.forked()
                ? desk.keptCopies().values().stream()
                        .map(rows -> Desk.of(rows, desk))
                        .toList()
                : List.of(desk.saved());
    }

    /**
     * Ends a fork, or throws a {@link Refusal}. The result is the picked copy with one more revision, which carries the other
     * copies' kills and revocations. It keeps the rows that only those had, for an operator to enter again.
     */
    public static Desk pick(Desk forked, String id, long token, String by, long atMicros) {
        if (!forked.forked()) {
            throw new Refusal(Refusal.Kind.CONFLICT, "the desk has not forked, or a copy has already been picked");
        }
        List<Desk> others = new ArrayList<>(in(forked));
        Desk picked = Desk.known(
                "copy",
                wanted -> others.stream()
                        .filter(copy -> copy.version().id().equals(wanted))
                        .findFirst()
                        .orElse(null),
                id);
        others.remove(picked);
        List<DeskVersion> dropped = Stream.concat(
                        Stream.of(forked.version()), others.stream().flatMap(other -> versionsOnlyIn(other, picked)))
                .distinct()
                .toList();
        DeskChange change =
                new DeskChange.Together(List.of(new DeskChange.Picked(id, dropped), StandingStops.of(others, picked)));
        Revision revision = Revision.following(picked.version(), token, by, atMicros, change);
        return picked.keeping(
                revision,
                picked.version().next(revision),
                Stream.concat(
                        picked.copyParts().stream(),
                        others.stream().flatMap(other -> parts(other, OwnRows.of(other, List.of(picked))))));
    }

    /** Those that no other one replaces. Of two with one version, the one that was met stays. */
    private static List<Desk> newest(Desk own, Desk met) {
        List<Desk> copies = new ArrayList<>(in(own));
        for (Desk copy : in(met)) {
            copies.removeIf(older -> copy.past().supersedes(older.version()));
            if (copies.stream().noneMatch(newer -> newer.past().supersedes(copy.version()))) {
                copies.add(copy);
            }
        }
        copies.sort(LAST_CHANGED_FIRST);
        return copies;
    }

    private static Desk showing(Desk shown, List<Desk> copies) {
        if (copies.size() == 1) {
            return shown;
        }
        List<Desk> others = copies.stream().filter(copy -> !copy.equals(shown)).toList();
        List<DeskVersion> versions = copies.stream().map(Desk::version).toList();
        DeskVersion all = new DeskVersion(
                versions.stream().mapToInt(DeskVersion::revision).max().orElseThrow(),
                1 | versions.stream().mapToLong(DeskVersion::hash).reduce(0, (sum, hash) -> 31 * sum + hash));
        DeskChange change =
                new DeskChange.Together(List.of(new DeskChange.Forked(versions), StandingStops.of(others, shown)));
        Revision mark = Revision.following(all, all.hash(), AUTHOR, changedMicros(copies.get(0)), change);
        return shown.keeping(
                mark,
                all.next(mark),
                Stream.concat(Stream.of(shown), others.stream()).flatMap(copy -> parts(copy, copy.whole())));
    }

    /** With those that its own picks had dropped. */
    private static Stream<DeskVersion> versionsOnlyIn(Desk copy, Desk other) {
        int shared = copy.past().lastSharedWith(other.past());
        return Stream.concat(
                copy.past().lines().stream()
                        .map(DeskHistory.Line::version)
                        .filter(version ->
                                version.revision() > Math.max(shared, copy.revision() - DROPPED_VERSIONS_MAX)),
                copy.past().after(shared).stream()
                        .flatMap(DeskHistory::replacedBy)
                        .filter(version -> !other.past().supersedes(version))
                        .limit(DROPPED_VERSIONS_MAX));
    }

    private static Stream<DeskChange.CopyPart> parts(Desk copy, DeskChange rows) {
        return DeskChanges.slices(rows).stream().map(slice -> new DeskChange.CopyPart(copy.version(), slice));
    }

    private static long changedMicros(Desk copy) {
        Revision last = copy.past().last();
        return last == null ? 0 : last.atMicros();
    }
}
