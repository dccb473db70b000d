package io.crossvenue.core.order;

/** Names an order, by our id or by the trader's. */
public sealed interface OrderRef {
    /** By {@code orderId}. */
    record ById(String orderId) implements OrderRef {}

    /** By {@code clientOrderId}, or by the id of any of its amendments. */
    record ByKey(OrderKey key) implements OrderRef {}
}
