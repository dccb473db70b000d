package io.crossvenue.venuekalshi.markets;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.adapter.FeedSession;
import io.crossvenue.core.desk.PriceGrid;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.venuekalshi.wire.KalshiJson;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What the router needs of one of Kalshi's markets.
 *
 * @param state a market that has yet to open counts as unlisted, because a close would end its orders
 * @param tick the least multiple of the steps of all its bands of prices
 * @param exchange the number of the exchange shard that trades it, if the venue says
 * @param payout what YES pays, once there is a result that is not in dispute
 */
public record KalshiMarket(
        String ticker,
        String event,
        FeedSession.SymbolState state,
        int tick,
        PriceGrid grid,
        @Nullable Integer exchange,
        @Nullable Integer payout) {
    /** One that cannot be read has no tick and no payout, and is at best paused. */
    public static KalshiMarket of(JsonNode json) {
        String status = json.path("status").asText("");
        String ticker = json.path("ticker").asText("");
        Integer exchange =
                json.hasNonNull("exchange_index") ? json.path("exchange_index").asInt() : null;
        FeedSession.SymbolState state = switch (status) {
            case "active" -> FeedSession.SymbolState.OPEN;
            case "closed", "determined", "disputed", "amended", "finalized" -> FeedSession.SymbolState.CLOSED;
            case "inactive" -> FeedSession.SymbolState.PAUSED;
            default -> FeedSession.SymbolState.UNLISTED;
        };
        return Malformed.or(
                new KalshiMarket(ticker, "", state, 0, PriceGrid.UNIFORM, exchange, null).paused(),
                ticker,
                () -> new KalshiMarket(
                        ticker,
                        KalshiJson.text(json, "event_ticker"),
                        state,
                        tick(json),
                        grid(json),
                        exchange,
                        Set.of("determined", "amended", "finalized").contains(status)
                                ? payout(json, "settlement_value_dollars")
                                : null));
    }

    /** When it is to open or, if it has, to close. It is 0 if neither is to come. */
    static long nextChangeMicros(JsonNode json) {
        return Malformed.or(0L, json.path("ticker").asText(""), () -> switch (json.path("status")
                .asText("")) {
            case "initialized" -> KalshiJson.time(json, "open_time");
            case "active", "inactive" -> KalshiJson.time(json, "close_time");
            default -> 0L;
        });
    }

    KalshiMarket unlessOn(Set<Integer> pausedExchanges) {
        return pausedExchanges.contains(exchangeOrFirst()) ? paused() : this;
    }

    int exchangeOrFirst() {
        return exchange == null ? 0 : exchange;
    }

    public boolean hasClosed() {
        return state == FeedSession.SymbolState.CLOSED;
    }

    /** The market as one of the stream's lifecycle events leaves it. */
    KalshiMarket after(JsonNode news, long venueMicros) {
        return Malformed.or(paused(), ticker, () -> changedBy(news, venueMicros));
    }

    private KalshiMarket changedBy(JsonNode news, long venueMicros) {
        return switch (news.path("event_type").asText("")) {
            case "determined" -> with(FeedSession.SymbolState.CLOSED, payout(news, "settlement_value"));
            case "settled" -> with(FeedSession.SymbolState.CLOSED, payout);
            case "close_date_updated" ->
                news.path("close_ts").asLong(Long.MAX_VALUE) <= venueMicros / 1_000_000
                        ? with(FeedSession.SymbolState.CLOSED, payout)
                        : this;
            case "deactivated" -> news.path("is_deactivated").asBoolean(true) ? paused() : this;
            case "price_level_structure_updated" ->
                tick(news) == 0
                        ? this
                        : new KalshiMarket(ticker, event, state, tick(news), grid(news), exchange, payout);
            default -> this;
        };
    }

    KalshiMarket paused() {
        return state == FeedSession.SymbolState.OPEN ? with(FeedSession.SymbolState.PAUSED, null) : this;
    }

    private KalshiMarket with(FeedSession.SymbolState newState, @Nullable Integer newPayout) {
        return new KalshiMarket(ticker, event, newState, tick, grid, exchange, newPayout);
    }

    private static int tick(JsonNode json) {
        int tick = 0;
        for (JsonNode band : json.path("price_ranges")) {
            int step = Math.max(1, KalshiJson.price(band, "step"));
            tick = tick == 0
                    ? step
                    : tick
                            / BigInteger.valueOf(tick)
                                    .gcd(BigInteger.valueOf(step))
                                    .intValue()
                            * step;
        }
        return tick;
    }

    /** Without each band's ends, only the tick is known. */
    private static PriceGrid grid(JsonNode json) {
        List<PriceGrid.Band> bands = new ArrayList<>();
        for (JsonNode band : json.path("price_ranges")) {
            if (!band.hasNonNull("start") || !band.hasNonNull("end")) {
                return PriceGrid.UNIFORM;
            }
            bands.add(new PriceGrid.Band(
                    KalshiJson.price(band, "start"),
                    KalshiJson.price(band, "end"),
                    Math.max(1, KalshiJson.price(band, "step"))));
        }
        return bands.size() > 1 ? new PriceGrid(bands) : PriceGrid.UNIFORM;
    }

    /** Kalshi may give six decimals, and a price has four. */
    private static @Nullable Integer payout(JsonNode json, String field) {
        if (json.hasNonNull(field)) {
            return KalshiJson.price(BigDecimal.valueOf(KalshiJson.money(json, field), 6)
                    .setScale(4, RoundingMode.HALF_UP)
                    .toPlainString());
        }
        return switch (json.path("result").asText("")) {
            case "yes" -> Dollars.ONE;
            case "no" -> 0;
            default -> null;
        };
    }
}
