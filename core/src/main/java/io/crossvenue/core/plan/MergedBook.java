package io.crossvenue.core.plan;

import io.crossvenue.core.order.Level;
import io.crossvenue.core.order.Outcome;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Every usable venue's levels for one outcome of a contract, best net price first. */
public record MergedBook(List<Row> bids, List<Row> asks, List<ListingState> listings, Market market) {
    /** How many of each venue's levels are merged. */
    public static final int DEPTH_MAX = 100;

    /** As a depth, it leaves none of those out. */
    public static final int WHOLE = Integer.MAX_VALUE;
    /** A level, how much of it is the desk's own, and the tightest limit that takes it in one child, if any does. */
    public record Row(Level level, long own, @Nullable Integer limitToTake) {}

    /** The prices that the limit on distance measures from. They are null if the market has never shown one. */
    public record Market(@Nullable Integer toBuy, @Nullable Integer toSell) {
        public static final Market NONE = new Market(null, null);

        /** These are of YES. */
        Market as(Outcome outcome) {
            return outcome == Outcome.YES ? this : new Market(ofNo(toSell), ofNo(toBuy));
        }

        private static @Nullable Integer ofNo(@Nullable Integer yes) {
            return yes == null ? null : Outcome.YES.price(yes, Outcome.NO);
        }
    }
}
