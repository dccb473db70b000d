package io.crossvenue.api.fix.request;

import io.crossvenue.api.fix.session.Inbound;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.fix.Tag;
import org.jspecify.annotations.Nullable;

/**
 * The order that a request is about.
 *
 * @param clOrdId the order's own, or that of any of its replacements
 * @param orderId decides, if the trader gave one
 */
public record OrderTarget(
        String symbol, String clOrdId, @Nullable String orderId) {
    /** The OrderID on a report about something that is not, or not yet, an order. */
    public static final String NO_ORDER = "NONE";

    public static OrderTarget read(Inbound message, int clOrdIdTag) {
        String orderId = message.optionalText(Tag.ORDER_ID);
        return new OrderTarget(
                message.text(Tag.SYMBOL), message.text(clOrdIdTag), NO_ORDER.equals(orderId) ? null : orderId);
    }

    /** Throws a {@link Refusal} if no order could have this name. */
    public OrderRef ref(String trader) {
        return orderId != null ? new OrderRef.ById(orderId) : new OrderRef.ByKey(key(trader));
    }

    public OrderKey key(String trader) {
        OrderKey.checkId("ClOrdID", clOrdId);
        return new OrderKey(trader, symbol, clOrdId).checked();
    }
}
