package io.crossvenue.core.history;

import io.crossvenue.core.Fingerprint;
import io.crossvenue.core.order.Side;

/** All that a child has filled, in its venue's own terms, where the log has lost that child. */
public record LostFills(String childId, String venue, String symbol, Side side, long size) {
    /** A shard stores only this, so it may never change. */
    public long mark() {
        return Fingerprint.of(String.join(" ", childId, venue, side.name(), Long.toString(size), symbol));
    }

    /** Stored beside the marks, once the venue has busted or repriced a fill of the child. Its lists show neither. */
    public static long correctionMark(String childId, String venue) {
        return Fingerprint.of(String.join(" ", childId, venue, "corrected"));
    }
}
