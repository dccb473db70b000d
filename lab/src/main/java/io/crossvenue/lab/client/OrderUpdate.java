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
