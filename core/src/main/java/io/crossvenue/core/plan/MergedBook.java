package io.crossvenue.core.plan;

import io.crossvenue.core.order.Level;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Every usable venue's levels for one outcome of a contract, best net price first. */
public record MergedBook(List<Row> bids, List<Row> asks, List<ListingState> listings) {
    /** How many of each venue's levels are merged. */
    public static final int DEPTH_MAX = 100;

    /** As a depth, it leaves none of those out. */
    public static final int WHOLE = Integer.MAX_VALUE;
    /** A level, how much of it is the desk's own, and the tightest limit that takes it, if any does. */
    public record Row(Level level, long own, @Nullable Integer limitToTake) {}
}
