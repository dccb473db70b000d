package io.crossvenue.core.order;

/** Which position an order changes. See {@link Holders}. */
public record PositionKey(String holder, String contract) {
    public static PositionKey of(Order order) {
        return new PositionKey(order.holder(), order.key().contract());
    }
}
