package io.crossvenue.core.ledger;

import java.util.List;
import java.util.stream.Stream;

/**
 * The versions that a shard skipped as a term began, which lie between these two. It never had one of them, so a client
 * that names one got it from a history that was lost in a restore, or from another cluster.
 */
public record VersionGap(long after, long before) {
    /** A cursor from before so many elections gets the benefit of the doubt. */
    private static final int KEPT_MAX = 1_000;

    boolean holds(long version) {
        return after < version && version < before;
    }

    /** The newest of the earlier gaps, and then this one. */
    List<VersionGap> following(List<VersionGap> earlier) {
        return Stream.concat(earlier.stream().skip(earlier.size() < KEPT_MAX ? 0 : 1), Stream.of(this))
                .toList();
    }
}
