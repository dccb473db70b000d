package io.crossvenue.core.order;

import java.util.Objects;

/**
 * A child as the planner proposes it.
 *
 * @param price of the parent's outcome, as is every price in an order
 * @param lastEntryMicros when a {@code deadline} venue stops taking it, on that venue's clock; else 0
 * @param tick the listing's, as the leader knew it; 0 for the one that the desk has
 * @param fence from the venue's adapter, which gets it back with every call about the child
 * @param expireMicros when the venue ends it by itself, on that venue's clock; else 0
 * @param expiresLate that time had to be rounded up, so the child still needs a cancel when its order expires
 */
public record Intent(
        Listing listing,
        int price,
        long size,
        boolean resting,
        long lastEntryMicros,
        int tick,
        String fence,
        long expireMicros,
        boolean expiresLate) {
    public Intent {
        fence = Objects.requireNonNullElse(fence, ""); // Format version 1 has none.
    }

    public Intent(Listing listing, int price, long size, boolean resting, long lastEntryMicros) {
        this(listing, price, size, resting, lastEntryMicros, 0, "", 0, false);
    }

    /** Whether its venue will end it by the time that its order expires. */
    public boolean expiresInTime() {
        return expireMicros != 0 && !expiresLate;
    }
}
