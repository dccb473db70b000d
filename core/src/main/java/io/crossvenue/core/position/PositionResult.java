package io.crossvenue.core.position;

import org.jspecify.annotations.Nullable;

/** What booking one version of an order did to the {@link Positions}. Others in the same state can adopt it. */
public final class PositionResult {
    final long hashBefore;

    /** Null if no position changed. */
    final @Nullable RowChange change;

    final long tradedMicros;
    final long tradedVersion;

    PositionResult(long hashBefore, @Nullable RowChange change, long tradedMicros, long tradedVersion) {
        this.hashBefore = hashBefore;
        this.change = change;
        this.tradedMicros = tradedMicros;
        this.tradedVersion = tradedVersion;
    }
}
