package io.crossvenue.core.order;

import io.crossvenue.core.Hundredths;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One execution.
 *
 * @param price of the parent's outcome
 * @param atMicros when the leader heard of it
 * @param version the parent's version that first held this fill
 * @param venueAtMicros when it traded, on the venue's clock; 0 if that is not known
 * @param heldBefore what its trader held on that venue just before. Releases up to 0.5.0 could leave it null.
 * @param heldOverall the same on all venues together. It is null if such a release booked the fill, or if it counts as carried size.
 */
public record Fill(
        String childId,
        String execId,
        String venue,
        int price,
        @Hundredths long size,
        long feeMicros,
        long atMicros,
        long version,
        long venueAtMicros,
        LiquidityFlag liquidity,
        @Nullable Basis heldBefore,
        @Nullable Basis heldOverall)
        implements TradeList.Item {

    public Fill {
        liquidity = Objects.requireNonNullElse(liquidity, LiquidityFlag.UNKNOWN);
    }

    public Fill(
            String childId,
            String execId,
            String venue,
            int price,
            long size,
            long feeMicros,
            long atMicros,
            long version) {
        this(childId, execId, venue, price, size, feeMicros, atMicros, version, 0, LiquidityFlag.UNKNOWN);
    }

    public Fill(
            String childId,
            String execId,
            String venue,
            int price,
            long size,
            long feeMicros,
            long atMicros,
            long version,
            long venueAtMicros,
            LiquidityFlag liquidity) {
        this(childId, execId, venue, price, size, feeMicros, atMicros, version, venueAtMicros, liquidity, null, null);
    }

    @Override
    public String id() {
        return execId;
    }

    @Override
    public long sizeChange() {
        return size;
    }

    /** The venue's time if it gave one, else ours. Exports and reconciliation select by this. */
    public long tradedAtMicros() {
        return venueAtMicros != 0 ? venueAtMicros : atMicros;
    }

    /** This trade, with the size and fee of another added. */
    public Fill plus(Fill other) {
        return with(price, size + other.size, feeMicros + other.feeMicros);
    }

    public Fill less(Fill other) {
        return with(price, size - other.size, feeMicros - other.feeMicros);
    }

    /** The same trade with other figures. */
    public Fill with(int newPrice, long newSize, long newFeeMicros) {
        return new Fill(
                childId,
                execId,
                venue,
                newPrice,
                newSize,
                newFeeMicros,
                atMicros,
                version,
                venueAtMicros,
                liquidity,
                heldBefore,
                heldOverall);
    }

    /** The same trade, as it is booked onto what its trader holds. */
    public Fill onto(@Nullable Basis onVenue, @Nullable Basis overall) {
        return new Fill(
                childId,
                execId,
                venue,
                price,
                size,
                feeMicros,
                atMicros,
                version,
                venueAtMicros,
                liquidity,
                onVenue,
                overall);
    }
}
