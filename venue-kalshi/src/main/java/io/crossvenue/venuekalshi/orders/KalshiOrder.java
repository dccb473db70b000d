package io.crossvenue.venuekalshi.orders;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.LiquidityFlag;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.venue.VenueReport;
import io.crossvenue.venuekalshi.wire.KalshiJson;
import org.jspecify.annotations.Nullable;

/**
 * An order as Kalshi shows it, in a read or on the stream.
 *
 * @param reason why it was cancelled, in the router's words, as far as the order itself shows
 */
record KalshiOrder(
        String orderId,
        String clientId,
        String ticker,
        Side side,
        ChildState state,
        long filled,
        long left,
        String group,
        String reason,
        long createdMicros,
        long updatedMicros) {
    /** Null if its status is not one that proves anything. */
    static @Nullable KalshiOrder of(JsonNode json) {
        ChildState state = switch (json.path("status").asText("")) {
            case "resting" -> ChildState.WORKING;
            case "canceled" -> ChildState.CANCELLED;
            case "executed" -> ChildState.FILLED;
            default -> null;
        };
        if (state == null) {
            return null;
        }
        long createdMicros = time(json, "created_ts_ms", "created_time");
        long updatedMicros = time(json, "last_updated_ts_ms", "last_update_time");
        return new KalshiOrder(
                KalshiJson.text(json, "order_id"),
                json.path("client_order_id").asText(""),
                KalshiJson.text(json, "ticker"),
                KalshiJson.text(json, "book_side").equals("bid") ? Side.BUY : Side.SELL,
                state,
                KalshiJson.size(json, "fill_count_fp"),
                KalshiJson.size(json, "remaining_count_fp"),
                json.path("order_group_id").asText(""),
                state == ChildState.CANCELLED ? reason(json, updatedMicros) : "",
                createdMicros,
                updatedMicros);
    }

    /** It was cancelled, and Kalshi does not say why. */
    boolean unexplained() {
        return reason.equals(VenueReport.Found.UNEXPLAINED);
    }

    /** So has a child that never rested, and one that was cancelled within the same millisecond. */
    boolean endedAsItWasMade() {
        return updatedMicros != 0 && updatedMicros == createdMicros;
    }

    /** A fill, from a read or from the stream. */
    static Execution fill(JsonNode json) {
        return new Execution(
                fillId(json),
                KalshiJson.price(json, "yes_price_dollars"),
                KalshiJson.size(json, "count_fp"),
                KalshiJson.money(json, "fee_cost"),
                time(json, "ts_ms", "created_time"),
                json.path("is_taker").asBoolean() ? LiquidityFlag.TAKER : LiquidityFlag.MAKER,
                null);
    }

    static String fillId(JsonNode json) {
        return KalshiJson.text(json, json.has("trade_id") ? "trade_id" : "fill_id");
    }

    /** Only the stream gives a reason. A read shows an expiry by its time. */
    private static String reason(JsonNode json, long endedMicros) {
        long expiry = time(json, "expiration_ts_ms", "expiration_time");
        return switch (json.path("last_update_reason").asText("")) {
            case "SelfTradeCancel" -> "self-trade";
            case "ExpiryCancel" -> "expired";
            case "CloseCancel" -> "closed";
            case "HaltCancel" -> "halted";
            case "PostOnlyCrossCancel" -> "would-take";
            case "MarginCancel", "ReduceOnlyCancel", "SettlementBoundsCancel" -> "";
            default -> expiry > 0 && endedMicros >= expiry ? "expired" : VenueReport.Found.UNEXPLAINED;
        };
    }

    private static long time(JsonNode json, String millisField, String textField) {
        return json.hasNonNull(millisField)
                ? json.path(millisField).asLong() * 1_000
                : KalshiJson.time(json, textField);
    }
}
