package io.crossvenue.core.order;

import java.util.Arrays;
import java.util.List;

/**
 * A final version's stored form, which nobody may change, with all that an archive indexes. It waits for the archive in
 * place of the order, whose dozens of objects each collection would have to copy.
 *
 * @param supersedes see {@link Order#supersedes}
 * @param keys its own first
 * @param netYesChange what it adds to the holding, beyond what the version that it supersedes did
 * @param lastTradeMicros the latest time at which one of its fills or corrections traded or was booked, or {@link #NO_TRADE}
 * @param traits see {@link OrderTraits}
 */
@SuppressWarnings("ArrayRecordComponent") // The bytes are shared on purpose.
public record PackedOrder(
        long number,
        long version,
        long supersedes,
        List<OrderKey> keys,
        long netYesChange,
        long lastTradeMicros,
        long createdAtMicros,
        long traits,
        byte[] bytes) {
    public static final long NO_TRADE = Long.MIN_VALUE;

    public PackedOrder(Order order, byte[] bytes) {
        this(
                order.number(),
                order.version(),
                order.supersedes(),
                order.keys(),
                order.inPositions() ? 0 : order.netYesSince(order.supersedes()),
                lastTradeMicros(order),
                order.createdAtMicros(),
                OrderTraits.of(order),
                bytes);
    }

    /** All else follows from the bytes. */
    @Override
    public boolean equals(Object other) {
        return other instanceof PackedOrder that && Arrays.equals(bytes, that.bytes);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(bytes);
    }

    public OrderKey key() {
        return keys.get(0);
    }

    public boolean corrected() {
        return supersedes != 0;
    }

    private static long lastTradeMicros(Order order) {
        long last = NO_TRADE;
        for (int i = 0; i < order.fills().size(); i++) {
            last = Math.max(last, lastMicros(order.fills().get(i)));
        }
        for (int i = 0; i < order.corrections().size(); i++) {
            last = Math.max(last, lastMicros(order.corrections().get(i).trade()));
        }
        return last;
    }

    /** An export selects by the venue's time, and a statement by ours. */
    private static long lastMicros(Fill trade) {
        return Math.max(trade.tradedAtMicros(), trade.atMicros());
    }
}
