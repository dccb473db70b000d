package io.crossvenue.core.order;

import io.crossvenue.core.Hundredths;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A child as the planner proposes it.
 *
 * @param price of the parent's outcome, as is every price in an order
 * @param lastEntryMicros when a {@code deadline} venue stops taking it, on that venue's clock; else 0
 * @param tick the listing's, as the leader knew it; 0 for the one that the desk has
 * @param fence from the venue's adapter, which gets it back with every call about the child
 * @param expireMicros when the venue ends it by itself, on that venue's clock; else 0
 * @param expiresLate a release up to 0.3.0 rounded that time up, so the child still needs a cancel when its order expires
 * @param askedSize the smaller size that its venue may have been asked for, and has not confirmed; else 0
 * @param finality its venue's when it left; null if a release up to 0.3.0 sent it
 * @param paidForSpeedMicros how much more its whole size costs than what its order would have had to wait for
 * @param worstEach the most that a contract could cost with fees when it left; 0 unless its order is in dollars, and up to 0.7.0
 */
public record Intent(
        Listing listing,
        int price,
        @Hundredths long size,
        boolean resting,
        long lastEntryMicros,
        int tick,
        String fence,
        long expireMicros,
        boolean expiresLate,
        @Hundredths long askedSize,
        @Nullable LeftUnder finality,
        long paidForSpeedMicros,
        int worstEach) {
    public Intent {
        fence = Objects.requireNonNullElse(fence, ""); // Format version 1 has none.
    }

    public Intent(Listing listing, int price, long size, boolean resting, long lastEntryMicros) {
        this(listing, price, size, resting, lastEntryMicros, 0, "", 0, false, 0, null, 0, 0);
    }

    /** With that size, and with this one asked for if it is smaller. */
    public Intent sized(long confirmed, long asked) {
        return new Intent(
                listing,
                price,
                confirmed,
                resting,
                lastEntryMicros,
                tick,
                fence,
                expireMicros,
                expiresLate,
                asked < confirmed ? asked : 0,
                finality,
                paidForSpeedMicros,
                worstEach);
    }

    /** The least that its size can be at its venue. */
    public long leastSize() {
        return askedSize == 0 ? size : askedSize;
    }

    /** Whether its venue will end it by the time that its order expires. */
    public boolean expiresInTime() {
        return expireMicros != 0 && !expiresLate;
    }
}
