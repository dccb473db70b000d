package io.crossvenue.core.lead.routing;

import io.crossvenue.core.order.Order;

/** The orders that rest, or that wait for size which no book showed when they were last planned. */
public interface PatientOrders {
    /**
     * Offers the books to those that came before the taker, and whose limits allow a price that it is about to take.
     * Returns whether any of them took or claimed something.
     *
     * @param netCostMicros the taker's best price of YES, net of fees, as a cost
     */
    boolean serveBefore(Order taker, long netCostMicros);
}
