package io.crossvenue.core.lead.routing;

import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Side;

/** The orders on one side of a contract compete for the same size. The side is that of YES. */
record ContractSide(String contract, Side side) {
    static ContractSide of(Order order) {
        return new ContractSide(order.key().contract(), order.terms().yesSide());
    }
}
