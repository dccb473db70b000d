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
    private final Set<DeskVersion> replaced;

    /** A revision, perhaps abridged, and the version that it made. It is stored. */
    public record Line(Revision revision, DeskVersion version) {
        Line abridged() {
            return new Line(revision.with(DeskChanges.abridged(revision.change())), version);
        }

        boolean keptForGood() {
            return revision.number() == 1 || revision.parentHash() == 0;
        }
    }

    private DeskHistory(List<Line> lines, Set<DeskVersion> replaced) {
        this.lines = lines;
        this.replaced = replaced;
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
                lines.stream().flatMap(line -> replacedBy(line.revision())).collect(Collectors.toSet()));
    }

    /** The versions of other copies, which must give way to a desk that has this revision. */
    static Stream<DeskVersion> replacedBy(Revision revision) {
        return DeskChanges.each(revision.change(), DeskChange.class).flatMap(part -> {
            if (part instanceof DeskChange.Repaired repair) {
                return Stream.concat(Stream.of(repair.branch()), repair.before().stream());
            } else if (part instanceof DeskChange.Forked fork) {
                return fork.copies().stream();
            }
            return part instanceof DeskChange.Picked pick ? pick.dropped().stream() : Stream.empty();
        });
    }

    /** Such a revision does not hold the copies that its desk keeps, so that desk must be copied whole. */
    static boolean beginsOrEndsFork(Revision revision) {
        return DeskChanges.each(revision.change(), DeskChange.class)
                .anyMatch(part -> part instanceof DeskChange.Forked || part instanceof DeskChange.Picked);
    }

    DeskHistory plus(Revision revision, DeskVersion made) {
        List<Line> longer = new ArrayList<>(lines);
        Line line = new Line(revision, made);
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
        return replacedBy(revision).findAny().isPresent()
                ? of(longer)
                : new DeskHistory(Collections.unmodifiableList(longer), replaced);
    }

    List<Line> lines() {
        return lines;
    }

    /** When the first revision was made, or 0. */
    public long foundedMicros() {
        return lines.isEmpty() ? 0 : lines.get(0).revision().atMicros();
    }

    public DeskVersion version() {
        return lines.isEmpty() ? DeskVersion.NONE : lines.get(lines.size() - 1).version();
    }

    @Nullable
    Revision last() {
        return lines.isEmpty() ? null : lines.get(lines.size() - 1).revision();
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

    /** Whether a desk at that version must give way to this one. */
    public boolean supersedes(DeskVersion other) {
        return includes(other)
                || (other.revision() < version().revision() && versionAt(other.revision()) == null)
                || hasReplaced(other);
    }

    /** Whether that version is of another copy, which has been set aside, dropped or merged into this one. */
    boolean hasReplaced(DeskVersion other) {
        return replaced.contains(other);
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
        return newer == null
                        || newer.stream()
                                .anyMatch(each -> DeskChanges.isAbridged(each.change()) || beginsOrEndsFork(each))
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
