package io.crossvenue.replication;

import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/**
 * The versions that a placement has had. A restore from backups starts a second line from an earlier one of them.
 *
 * @param versions the last few, oldest first, ending with the present one
 */
public record Lineage(List<Long> versions) {
    public static final int VERSIONS_MAX = 256;

    /** For a placement whose past is not known. */
    public static Lineage of(long version) {
        return new Lineage(List.of(version));
    }

    public long last() {
        return versions.get(versions.size() - 1);
    }

    public Lineage then(long version) {
        return new Lineage(Stream.concat(versions.stream(), Stream.of(version))
                .skip(Math.max(0, versions.size() + 1 - VERSIONS_MAX))
                .toList());
    }

    /** Whether the two share no version, and the later may have forgotten that it began before the other ended. */
    boolean isOutOfSightOf(Lineage other) {
        return (last() > other.last() ? this : other).versions.size() == VERSIONS_MAX
                && Collections.disjoint(versions, other.versions);
    }

    /** Whether the other has gone on past a version of this one, and does not list it. */
    boolean isPassedOverBy(Lineage other) {
        return versions.stream()
                .anyMatch(version ->
                        version > other.versions.get(0) && version < other.last() && !other.versions.contains(version));
    }
}
