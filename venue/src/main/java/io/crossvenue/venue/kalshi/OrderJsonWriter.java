package io.crossvenue.venue.kalshi;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.crossvenue.venue.book.Books;
import io.crossvenue.venue.child.ChildHistory;
import io.crossvenue.venue.child.VenueFill;
import io.crossvenue.venue.config.ExchangeShards;
import io.crossvenue.venue.config.VenueConfig;
import io.crossvenue.venue.kalshi.AccountOrders.Ids;
import io.crossvenue.venue.kalshi.AccountOrders.Placed;
import io.crossvenue.venuefix.orders.Reply;
import io.crossvenue.venuefix.orders.Request;
import io.crossvenue.venuekalshi.wire.KalshiJson;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Orders and fills as Kalshi writes them, for reads and for the stream. */
final class OrderJsonWriter {
    private OrderJsonWriter() {}

    /** Null if the order did not exist at that time. A rejected one never does. */
    static @Nullable String status(Placed order, long asOfMicros) {
        return switch (order.child().history().stateAsOf(asOfMicros)) {
            case WORKING -> order.child().history().state() == Reply.State.REJECTED ? null : "resting";
            case FILLED -> "executed";
            case CANCELLED -> "canceled";
            case REJECTED, NOT_FOUND -> null;
        };
    }

    static ObjectNode read(Placed order, long asOfMicros) {
        return order(order, asOfMicros)
                .put("type", "limit")
                .put(
                        "no_price_dollars",
                        KalshiJson.priceText(
                                Books.DOLLAR - order.child().order().price()));
    }

    static ObjectNode streamed(Placed order, long nowMicros, Reply.Reason why) {
        Request.NewOrder terms = order.child().order();
        ObjectNode json = order(order, nowMicros)
                .put("side", outcome(order))
                .put("is_yes", terms.buy())
                .put("created_ts_ms", order.child().history().enteredMicros() / 1_000)
                .put("last_updated_ts_ms", updatedMicros(order.child().history(), nowMicros) / 1_000);
        return switch (why) {
            case SELF_TRADE -> json.put("last_update_reason", "SelfTradeCancel");
            case EXPIRED -> json.put("last_update_reason", "ExpiryCancel");
            case CLOSED -> json.put("last_update_reason", "CloseCancel");
            default -> json;
        };
    }

    static ObjectNode read(AccountOrders.Traded trade, VenueConfig venue) {
        VenueFill fill = trade.fill();
        return fill(trade.order(), fill, venue)
                .put("fill_id", fill.execId(venue))
                .put("ticker", trade.order().child().order().symbol())
                .put("no_price_dollars", KalshiJson.priceText(Books.DOLLAR - fill.price()))
                .put("created_time", KalshiJson.timeText(fill.atMicros()));
    }

    static ObjectNode streamed(Placed order, VenueFill fill, long position, VenueConfig venue) {
        return fill(order, fill, venue)
                .put("client_order_id", order.clientId())
                .put("ts_ms", fill.atMicros() / 1_000)
                .put("post_position_fp", KalshiJson.sizeText(position))
                .put("side", outcome(order))
                .put("purchased_side", outcome(order))
                .put("action", "buy");
    }

    private static ObjectNode order(Placed order, long asOfMicros) {
        Request.NewOrder terms = order.child().order();
        ChildHistory history = order.child().history();
        List<VenueFill> fills = history.fillsAsOf(asOfMicros);
        long filled = fills.stream().mapToLong(VenueFill::size).sum();
        String status = status(order, asOfMicros);
        ObjectNode json = sided(order)
                .put("user_id", Ids.USER.of(1))
                .put("client_order_id", order.clientId())
                .put("ticker", terms.symbol())
                .put("status", status)
                .put("yes_price_dollars", KalshiJson.priceText(terms.price()))
                .put("fill_count_fp", KalshiJson.sizeText(filled))
                .put("remaining_count_fp", KalshiJson.sizeText("resting".equals(status) ? history.size() - filled : 0))
                .put("initial_count_fp", KalshiJson.sizeText(terms.size()))
                .put("created_time", KalshiJson.timeText(history.enteredMicros()))
                .put("last_update_time", KalshiJson.timeText(updatedMicros(history, asOfMicros)));
        for (boolean maker : new boolean[] {false, true}) {
            long cost = 0;
            long fees = 0;
            for (VenueFill fill : fills) {
                if (fill.maker() == maker) {
                    cost += fill.size() * (terms.buy() ? fill.price() : Books.DOLLAR - fill.price());
                    fees += fill.feeMicros();
                }
            }
            String role = maker ? "maker" : "taker";
            json.put(role + "_fill_cost_dollars", KalshiJson.moneyText(cost))
                    .put(role + "_fees_dollars", KalshiJson.moneyText(fees));
        }
        if (terms.expireMicros() != 0) {
            json.put("expiration_time", KalshiJson.timeText(terms.expireMicros()));
        }
        return order.group().isEmpty() ? json : json.put("order_group_id", order.group());
    }

    private static long updatedMicros(ChildHistory history, long asOfMicros) {
        List<VenueFill> fills = history.fillsAsOf(asOfMicros);
        if (history.stateAsOf(asOfMicros) != Reply.State.WORKING) {
            return history.endedMicros();
        }
        return fills.isEmpty()
                ? history.enteredMicros()
                : fills.get(fills.size() - 1).atMicros();
    }

    private static ObjectNode fill(Placed order, VenueFill fill, VenueConfig venue) {
        return sided(order)
                .put("trade_id", fill.execId(venue))
                .put("market_ticker", order.child().order().symbol())
                .put("is_taker", !fill.maker())
                .put("ts", fill.atMicros() / 1_000_000)
                .put("yes_price_dollars", KalshiJson.priceText(fill.price()))
                .put("count_fp", KalshiJson.sizeText(fill.size()))
                .put("fee_cost", KalshiJson.moneyText(fill.feeMicros()));
    }

    private static ObjectNode sided(Placed order) {
        return KalshiJson.object()
                .put("order_id", order.orderId())
                .put("exchange_index", ExchangeShards.of(order.child().contract()))
                .put("outcome_side", outcome(order))
                .put("book_side", order.child().order().buy() ? "bid" : "ask");
    }

    private static String outcome(Placed order) {
        return order.child().order().buy() ? "yes" : "no";
    }
}
