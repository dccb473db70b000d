package io.crossvenue.core.ledger;

import java.util.List;
import java.util.stream.Stream;

/**
 * The versions that a shard skipped as a term began, which lie between these two. It never had one of them, so a client
 * that names one got it from a history that was lost in a restore, or from another cluster.
 */
public record VersionGap(long after, long before) {

    private static final int KEPT_MAX = 1_000;

    /**
     * Whether a cursor at this version may be from another history. Before the oldest of these gaps there may have been others,
     * which were dropped, or which a release up to 0.4.0 did not record.
     */
    static boolean mayHold(List<VersionGap> gaps, long version) {
        return (version > 0 && !gaps.isEmpty() && version < gaps.get(0).before) || holds(gaps, version);
    }

    static boolean holds(List<VersionGap> gaps, long version) {
        return gaps.stream().anyMatch(gap -> gap.after < version && version < gap.before);
    }

    /** The newest of the earlier gaps, and then this one. */
    List<VersionGap> following(List<VersionGap> earlier) {
        return Stream.concat(earlier.stream().skip(earlier.size() < KEPT_MAX ? 0 : 1), Stream.of(this))
                .toList();
    }
}
