package io.crossvenue.venuekalshi.markets;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.adapter.FeedSession;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.venuekalshi.wire.KalshiJson;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What the router needs of one of Kalshi's markets.
 *
 * @param state a market that has yet to open, or is paused, counts as unlisted, because a close would end its orders
 * @param tick the coarsest step among its bands of prices, which is valid in all of them
 * @param exchange the number of the exchange shard that trades it, if the venue says
 * @param payout what YES pays, once there is a result that is not in dispute
 */
public record KalshiMarket(
        String ticker,
        String event,
        FeedSession.SymbolState state,
        int tick,
        @Nullable Integer exchange,
        @Nullable Integer payout) {
    public static KalshiMarket of(JsonNode json) {
        String status = KalshiJson.text(json, "status");
        int tick = 0;
        for (JsonNode band : json.path("price_ranges")) {
            tick = Math.max(tick, KalshiJson.price(band, "step"));
        }
        return new KalshiMarket(
                KalshiJson.text(json, "ticker"),
                KalshiJson.text(json, "event_ticker"),
                switch (status) {
                    case "active" -> FeedSession.SymbolState.OPEN;
                    case "closed", "determined", "disputed", "amended", "finalized" -> FeedSession.SymbolState.CLOSED;
                    default -> FeedSession.SymbolState.UNLISTED;
                },
                tick,
                json.hasNonNull("exchange_index") ? json.path("exchange_index").asInt() : null,
                Set.of("determined", "amended", "finalized").contains(status) ? payout(json) : null);
    }

    public boolean hasClosed() {
        return state == FeedSession.SymbolState.CLOSED;
    }

    private static @Nullable Integer payout(JsonNode json) {
        if (json.hasNonNull("settlement_value_dollars")) {
            return KalshiJson.price(json, "settlement_value_dollars");
        }
        return switch (json.path("result").asText("")) {
            case "yes" -> Dollars.ONE;
            case "no" -> 0;
            default -> null;
        };
    }
}
