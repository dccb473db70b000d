package io.crossvenue.core.desk;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A desk's revisions, oldest first, within a bound. The newest are whole, so that others can copy them. Older ones keep
 * only the number of their rows, if they have more than a few. Behind the last {@link #LINES_MAX}, only {@link OlderEdits}
 * stay. The first revision and those of the first release are never dropped. Immutable.
 */
public final class DeskHistory {
    /** It has at least the last so many revisions, and the last so many edits by operators. */
    public static final int LINES_MAX = 10_000;

    static final DeskHistory EMPTY = new DeskHistory(List.of(), Set.of());

    /** A desk that is further behind than this is copied whole. An upload makes so many in about a second. */
    private static final int WHOLE_LINES = 64;

    private final List<Line> lines;
    private final Set<DeskVersion> repaired;

    /** A revision, perhaps abridged, and the version that it made. It is stored. */
    public record Line(Revision revision, DeskVersion version) {
        Line abridged() {
            return new Line(revision.with(DeskChanges.abridged(revision.change())), version);
        }

        boolean keptForGood() {
            return revision.number() == 1 || revision.parentHash() == 0;
        }
    }

    private DeskHistory(List<Line> lines, Set<DeskVersion> repaired) {
        this.lines = lines;
        this.repaired = repaired;
    }

    /** Whether a key that no line names may have been taken away: lines are missing, or followed a forgotten upload. */
    boolean mayOmitARevokedKey() {
        return lines.size() < version().revision()
                || lines.stream()
                        .flatMap(line -> DeskChanges.each(line.revision().change(), DeskChange.class))
                        .dropWhile(part -> !isForgottenUpload(part))
                        .skip(1)
                        .anyMatch(DeskHistory::mayTakeUnnamedKeys);
    }

    private static boolean isForgottenUpload(DeskChange part) {
        return part instanceof DeskChange.Abridged rows && rows.what().equals(DeskChange.Abridged.TRADERS);
    }

    private static boolean mayTakeUnnamedKeys(DeskChange part) {
        return isForgottenUpload(part)
                || (part instanceof DeskChange.RevokeKey revoke
                        && revoke.keyHash().isEmpty())
                || (part instanceof DeskChange.PutTraders
                        && DeskChanges.keysGiven(part).findAny().isPresent());
    }

    static DeskHistory of(List<Line> lines) {
        return new DeskHistory(
                Collections.unmodifiableList(lines),
                lines.stream().flatMap(line -> repairedBy(line.revision())).collect(Collectors.toSet()));
    }

    /** The versions of other branches that this revision has taken in. The first is the one whose changes it put back. */
    static Stream<DeskVersion> repairedBy(Revision revision) {
        return DeskChanges.each(revision.change(), DeskChange.Repaired.class)
                .flatMap(repair -> Stream.concat(Stream.of(repair.branch()), repair.before().stream()));
    }

    DeskHistory plus(Revision revision) {
        List<Line> longer = new ArrayList<>(lines);
        Line line = new Line(revision, version().next(revision));
        longer.add(DeskChanges.fitsOneSlice(revision.change()) ? line : line.abridged());
        int aged = longer.size() - 1 - WHOLE_LINES;
        if (aged >= 0) {
            longer.set(aged, longer.get(aged).abridged());
        }
        int oldest = longer.size() - 1 - LINES_MAX;
        if (oldest >= 0 && !longer.get(oldest).keptForGood()) {
            OlderEdits.age(longer, oldest);
            OlderEdits.limit(longer);
        }
        return DeskChanges.each(revision.change(), DeskChange.Repaired.class)
                        .findAny()
                        .isPresent()
                ? of(longer)
                : new DeskHistory(Collections.unmodifiableList(longer), repaired);
    }

    List<Line> lines() {
        return lines;
    }

    public DeskVersion version() {
        return lines.isEmpty() ? DeskVersion.NONE : lines.get(lines.size() - 1).version();
    }

    /** The revisions still kept whose numbers are above this one. */
    public List<Revision> after(int number) {
        return lines.subList(countThrough(number), lines.size()).stream()
                .map(Line::revision)
                .toList();
    }

    /** Whether it is sure to tell of everything that operators have done since the revision with this number. */
    public boolean hasEveryEditAfter(int number) {
        return lines.stream()
                .filter(line -> !line.keptForGood())
                .limit(1)
                .allMatch(oldest -> oldest.version().revision() <= number + 1);
    }

    /** Whether this version is the newest, or one that is known to have led to it. */
    public boolean includes(DeskVersion other) {
        return other.equals(version()) || other.equals(versionAt(other.revision()));
    }

    /** Whether a desk at that version can give way to this one and lose nothing. */
    public boolean supersedes(DeskVersion other) {
        return includes(other)
                || (other.revision() < version().revision() && versionAt(other.revision()) == null)
                || hasRepaired(other);
    }

    /** Whether that version is of a lost branch, which a repair has taken in. */
    boolean hasRepaired(DeskVersion other) {
        return repaired.contains(other);
    }

    /** Every revision since that version, or null if it did not lead here or some have been dropped. */
    public @Nullable List<Revision> since(DeskVersion other) {
        if (!includes(other)) {
            return null;
        }
        List<Revision> newer = after(other.revision());
        return newer.size() == version().revision() - other.revision() ? newer : null;
    }

    /** The revision that an older desk should copy next, or null if it has to copy the whole desk. */
    public @Nullable Revision nextFor(DeskVersion older) {
        List<Revision> newer = version().revision() - older.revision() > WHOLE_LINES ? null : since(older);
        return newer == null || newer.stream().anyMatch(each -> DeskChanges.isAbridged(each.change()))
                ? null
                : newer.get(0);
    }

    /** The version that the request with this token made, if any. */
    public @Nullable DeskVersion madeBy(long token) {
        return lines.stream()
                .filter(line -> line.revision().token() == token)
                .map(Line::version)
                .findFirst()
                .orElse(null);
    }

    /** The number of the last revision that both are known to hold, or 0. */
    public int lastSharedWith(DeskHistory other) {
        for (int i = lines.size() - 1; i >= 0; i--) {
            if (other.includes(lines.get(i).version())) {
                return lines.get(i).version().revision();
            }
        }
        return 0;
    }

    /** How many lines have this number or a lower one. */
    private int countThrough(int number) {
        int low = 0;
        int high = lines.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (lines.get(middle).version().revision() <= number) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private @Nullable DeskVersion versionAt(int number) {
        int count = countThrough(number);
        DeskVersion last = count == 0 ? DeskVersion.NONE : lines.get(count - 1).version();
        return last.revision() == number ? last : null;
    }
}
