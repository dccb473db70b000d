package io.crossvenue.api.http;

import io.crossvenue.core.order.Order;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;

/** The rows that their venues dated within a span, grouped by order. */
final class SpanRows implements ExportRows {
    private final long fromMicros;
    private final long toMicros;
    private final ToIntFunction<Order> shardOf;

    /** An order that finishes during the desk's export is met twice. This has its version at the first meeting. */
    private final Map<String, Long> metOpen = new HashMap<>();

    /**
     * The desk's history has a final order again for each time that it was corrected. Retention removes the earlier
     * versions first, so only having met one shows that its rows are written.
     */
    private final OrdersMet metFinal = new OrdersMet();

    SpanRows(long fromMicros, long toMicros, ToIntFunction<Order> shardOf) {
        this.fromMicros = fromMicros;
        this.toMicros = toMicros;
        this.shardOf = shardOf;
    }

    @Override
    public String add(List<Order> orders) throws IOException {
        StringBuilder rows = new StringBuilder();
        for (Order order : orders) {
            long exported = Math.max(metOpen.getOrDefault(order.id(), -1L), metBefore(order) ? order.supersedes() : -1);
            FillRows.append(rows, order, trade -> trade.version() > exported && inSpan(trade.tradedAtMicros()));
            if (!order.isFinal()) {
                metOpen.put(order.id(), order.version());
            }
        }
        return rows.toString();
    }

    /** Earlier releases stored a venue's date even if it was before 1970. */
    private boolean inSpan(long atMicros) {
        return Math.max(0, atMicros) >= fromMicros && atMicros < toMicros;
    }

    private boolean metBefore(Order order) {
        return order.isFinal()
                && !(order.fills().isEmpty() && order.corrections().isEmpty())
                && !metFinal.add(shardOf.applyAsInt(order), order.number())
                && order.end() != null;
    }
}
