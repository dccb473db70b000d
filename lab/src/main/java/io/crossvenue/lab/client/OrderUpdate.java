package io.crossvenue.lab.client;

import io.crossvenue.core.order.Status;

/**
 * An order's state, as a router told it.
 *
 * @param clientOrderId the id under which it was submitted
 */
public record OrderUpdate(String clientOrderId, String orderId, Status status, long filled, Corrected corrected) {
    /**
     * What stands beside an order's fills.
     *
     * @param sizeChange what its corrections add to its filled size
     * @param byHand an operator settled one of its children
     */
    public record Corrected(int corrections, long sizeChange, boolean byHand) {
        public static final Corrected NOTHING = new Corrected(0, 0, false);

        public Corrected plus(long change) {
            return new Corrected(corrections + 1, sizeChange + change, byHand);
        }

        public Corrected settledByHand() {
            return new Corrected(corrections, sizeChange, true);
        }
    }
}
