package io.crossvenue.core.order;

/** A finished order with its stored form, which is made once and which nobody may change. */
@SuppressWarnings("ArrayRecordComponent") // The bytes are shared on purpose, and follow from the order.
public record PackedOrder(Order order, byte[] bytes) {}
