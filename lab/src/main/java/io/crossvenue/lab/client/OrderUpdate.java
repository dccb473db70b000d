package io.crossvenue.lab.client;

import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.Traded;
import org.jspecify.annotations.Nullable;

/**
 * An order's state, as a router told it.
 *
 * @param clientOrderId the id under which it was submitted
 * @param paid for its fills
 * @param traded the same, after its corrections
 * @param triggered whether it says that the order's stop has triggered
 */
public record OrderUpdate(
        String clientOrderId,
        String orderId,
        Status status,
        long filled,
        Corrected corrected,
        Money paid,
        Money traded,
        boolean triggered) {
    /**
     * The totals of some fills, in millionths of a dollar. What the report does not give is null.
     *
     * @param value their sizes times their prices, before fees
     */
    public record Money(@Nullable Long value, @Nullable Long fees) {
        public static final Money UNKNOWN = new Money(null, null);

        /** From the figures that the HTTP API gives. */
        public static Money of(Side side, Traded totals) {
            return new Money(
                    Sizes.totalMicros(totals.averageNetMicros(), totals.size()) - side.cost(totals.feesMicros()),
                    totals.feesMicros());
        }
    }

    /**
     * What stands beside an order's fills.
     *
     * @param sizeChange what its corrections add to its filled size
     * @param unconfirmed how many of them take back what an operator gave
     * @param byHand an operator settled one of its children
     */
    public record Corrected(int corrections, long sizeChange, int unconfirmed, boolean byHand) {
        public static final Corrected NOTHING = new Corrected(0, 0, 0, false);

        /** The id is the correction's own, or an ExecID that holds it. */
        public Corrected plus(String id, long change) {
            int takenBack = id.contains("unconfirmed") ? 1 : 0;
            return new Corrected(corrections + 1, sizeChange + change, unconfirmed + takenBack, byHand);
        }

        public Corrected settledByHand() {
            return new Corrected(corrections, sizeChange, unconfirmed, true);
        }
    }
}
