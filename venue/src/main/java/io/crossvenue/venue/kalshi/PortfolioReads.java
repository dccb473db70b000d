package io.crossvenue.venue.kalshi;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.crossvenue.venue.config.VenueConfig;
import io.crossvenue.venue.kalshi.AccountOrders.Placed;
import io.crossvenue.venuekalshi.wire.KalshiJson;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Reads of orders and fills, as they were {@code statusLagMs} ago. Lists come newest first, and {@code min_ts} goes by an order's creation. */
final class PortfolioReads {
    /** An order can be held up on its way for so long, and so be newer than those that were read after it. */
    private static final long OVERTAKING_MICROS = 60_000_000;

    private final AccountOrders orders;
    private final VenueConfig venue;

    PortfolioReads(AccountOrders orders, VenueConfig venue) {
        this.venue = venue;
        this.orders = orders;
    }

    JsonNode order(String orderId) {
        Placed order = orders.find(orderId);
        long asOf = orders.asOfMicros();
        if (order == null || OrderJsonWriter.status(order, asOf) == null) {
            throw new ApiError(404, "not_found");
        }
        return KalshiJson.object().set("order", OrderJsonWriter.read(order, asOf));
    }

    JsonNode orders(RestCall call) {
        long asOf = orders.asOfMicros();
        return page(
                call,
                "orders",
                orders.byArrival,
                order -> order.child().history().enteredMicros(),
                order -> {
                    String status = OrderJsonWriter.status(order, asOf);
                    return status != null
                                    && call.allows("status", status)
                                    && call.allows(
                                            "ticker", order.child().order().symbol())
                            ? OrderJsonWriter.read(order, asOf)
                            : null;
                });
    }

    JsonNode fills(RestCall call) {
        long asOf = orders.asOfMicros();
        boolean ofAll = call.text("order_id").isEmpty();
        Placed only = orders.find(call.text("order_id"));
        NavigableMap<Long, AccountOrders.Traded> fills = ofAll ? orders.fills : new TreeMap<>();
        if (only != null) {
            only.child()
                    .history()
                    .fillsAsOf(asOf)
                    .forEach(fill -> fills.put(fill.number(), new AccountOrders.Traded(only, fill)));
        }
        return page(
                call,
                "fills",
                fills,
                trade -> trade.fill().atMicros(),
                trade -> trade.fill().atMicros() <= asOf
                                && call.allows(
                                        "ticker", trade.order().child().order().symbol())
                        ? OrderJsonWriter.read(trade, venue)
                        : null);
    }

    private static <T> JsonNode page(
            RestCall call,
            String name,
            NavigableMap<Long, T> all,
            ToLongFunction<T> time,
            Function<T, @Nullable JsonNode> shown) {
        long fromMicros = call.number("min_ts", 0) * 1_000_000;
        long untilSec = call.number("max_ts", Long.MAX_VALUE);
        int limit = call.limit();
        ObjectNode page = KalshiJson.object().put("cursor", "");
        ArrayNode items = page.putArray(name);
        for (Map.Entry<Long, T> each : all.headMap(call.number("cursor", Long.MAX_VALUE), false)
                .descendingMap()
                .entrySet()) {
            long atMicros = time.applyAsLong(each.getValue());
            if (atMicros < fromMicros - OVERTAKING_MICROS) {
                break;
            }
            JsonNode item =
                    atMicros >= fromMicros && atMicros / 1_000_000 <= untilSec ? shown.apply(each.getValue()) : null;
            if (item != null && items.add(item).size() == limit) {
                return page.put("cursor", each.getKey().toString());
            }
        }
        return page;
    }
}
