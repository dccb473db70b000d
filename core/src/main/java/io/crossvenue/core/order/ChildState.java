package io.crossvenue.core.order;

/** Where a child stands, by its venue's word. Until it has ended, all of its size counts as if filled. */
public enum ChildState {
    /** Saved, and perhaps sent. Its venue has said nothing that can be relied on. */
    PENDING,
    WORKING,
    FILLED,
    CANCELLED,
    REJECTED,
    /** Its venue does not have it, and can no longer take it. */
    LOST,
    /** Never sent. */
    ABANDONED;

    public boolean ended() {
        return switch (this) {
            case PENDING, WORKING -> false;
            case FILLED, CANCELLED, REJECTED, LOST, ABANDONED -> true;
        };
    }

    /** Whether only its venue can have ended it so. */
    public boolean endedByVenue() {
        return switch (this) {
            case FILLED, CANCELLED, REJECTED -> true;
            case PENDING, WORKING, LOST, ABANDONED -> false;
        };
    }
}
