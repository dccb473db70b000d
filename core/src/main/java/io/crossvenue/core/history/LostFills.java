package io.crossvenue.core.history;

import io.crossvenue.core.Fingerprint;
import io.crossvenue.core.order.Side;

/** All that a child has filled, in its venue's own terms, where the log has lost that child. */
public record LostFills(String childId, String venue, String symbol, Side side, long size) {
    /** A shard stores only this, so it may never change. */
    public long mark() {
        return Fingerprint.of(String.join(" ", childId, venue, side.name(), Long.toString(size), symbol));
    }

    /**
     * For a refusal, when the shard has no such mark.
     *
     * @param markedSinceMicros when the shard was upgraded to 0.6.0, the first release to keep marks
     */
    public String whyUnmarked(History history, long markedSinceMicros) {
        long lossMicros = history.lastLossMicros();
        return lossMicros != 0 && lossMicros < markedSinceMicros
                ? "the cluster last lost history before its upgrade to 0.6.0, so it is unknown what " + venue
                        + " listed then. Check the fills yourself, and book them with 'admin adjust'"
                : venue + " has not listed a lost child with that id, symbol, side and filled size."
                        + " What it listed to a release before 0.6.0 is unknown";
    }

    /** Stored beside the marks, once the venue has busted or repriced a fill of the child. Its lists show neither. */
    public static long correctionMark(String childId, String venue) {
        return Fingerprint.of(String.join(" ", childId, venue, "corrected"));
    }
}
