package io.crossvenue.replication;

import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/**
 * The versions that a placement has had. A restore from backups starts a second line from an earlier one of them. None is
 * forgotten, since a backup of any age may be restored, and a line that had lost sight of it would pass for its future.
 *
 * @param versions oldest first, ending with the present one
 */
public record Lineage(List<Long> versions) {
    /** Operators' commands are refused beyond this, at 800 KB. Moves that are under way still end, and restores still work. */
    public static final int VERSIONS_MAX = 100_000;

    /** For a placement whose past is not known. */
    public static Lineage of(long version) {
        return new Lineage(List.of(version));
    }

    public long last() {
        return versions.get(versions.size() - 1);
    }

    public Lineage then(long version) {
        return new Lineage(Stream.concat(versions.stream(), Stream.of(version)).toList());
    }

    public Lineage without(long version) {
        return new Lineage(versions.stream().filter(each -> each != version).toList());
    }

    public boolean isFull() {
        return versions.size() >= VERSIONS_MAX;
    }

    /** Whether the other has gone on past a version of this one, and does not list it. */
    boolean isPassedOverBy(Lineage other) {
        return versions.stream()
                .anyMatch(version -> version > other.versions.get(0)
                        && version < other.last()
                        && Collections.binarySearch(other.versions, version) < 0);
    }
}
