package io.crossvenue.venue.kalshi;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.crossvenue.venue.book.BookSide;
import io.crossvenue.venue.book.Books;
import io.crossvenue.venue.config.ExchangeShards;
import io.crossvenue.venue.config.Fee;
import io.crossvenue.venue.feed.Feed;
import io.crossvenue.venue.runtime.Context;
import io.crossvenue.venuefix.feed.Trading;
import io.crossvenue.venuekalshi.wire.KalshiJson;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The venue's contracts as Kalshi's markets, and its status. They belong to one series, and to one event unless they have a fee of their own. */
final class MarketReads {
    private static final String SERIES = "SIM";
    private static final String EVENT = "SIM-EVENT";
    private static final String LONG_AGO = "2020-01-01T00:00:00Z";
    private static final String FAR_AHEAD = "2099-01-01T00:00:00Z";

    private final Context context;
    private final Feed feed;
    private final Map<Integer, Cached> cache = new HashMap<>();

    private record Cached(JsonNode market, long atMicros) {}

    MarketReads(Context context, Feed feed) {
        this.context = context;
        this.feed = feed;
    }

    JsonNode status() {
        ObjectNode json = status(0);
        for (int exchange = 0; exchange < ExchangeShards.COUNT; exchange++) {
            json.withArray("exchange_index_statuses")
                    .add(status(exchange).put("exchange_index", exchange).put("description", ""));
        }
        return json;
    }

    private ObjectNode status(int exchange) {
        boolean active = !context.inForce().exchangePaused(exchange);
        return KalshiJson.object()
                .put("exchange_active", active)
                .put("trading_active", active)
                .put("intra_exchange_transfers_active", false);
    }

    JsonNode markets(RestCall call) {
        long after = call.number("cursor", -1);
        IntStream named = call.text("tickers").isEmpty()
                ? IntStream.range(0, context.config().contracts())
                : Stream.of(call.text("tickers").split(","))
                        .mapToInt(context::contract)
                        .sorted()
                        .distinct();
        boolean ours = call.allows("series_ticker", SERIES);
        int[] shown = named.filter(contract -> ours
                        && contract > after
                        && call.allows("event_ticker", eventOf(contract))
                        && feed.books().trading(contract) != Trading.UNLISTED)
                .filter(contract ->
                        call.allows("status", feed.books().trading(contract) == Trading.OPEN ? "open" : "closed"))
                .limit(call.limit())
                .toArray();
        ObjectNode page = KalshiJson.object()
                .put("cursor", shown.length < call.limit() ? "" : Integer.toString(shown[shown.length - 1]));
        ArrayNode markets = page.putArray("markets");
        IntStream.of(shown).forEach(contract -> markets.add(cached(contract)));
        return page;
    }

    /** Kalshi caches its reads of markets for some seconds. Here that is for {@code statusLagMs}. */
    private JsonNode cached(int contract) {
        long nowMicros = context.loop().wallMicros();
        return cache.compute(
                        contract,
                        (same, last) -> last != null
                                        && nowMicros - last.atMicros
                                                < context.settings().statusLagMs() * 1_000
                                ? last
                                : new Cached(market(contract), nowMicros))
                .market;
    }

    /** The venue keeps no figures of volume or of past prices, so those are zero. */
    private JsonNode market(int contract) {
        String ticker = context.config().contractName(contract);
        Integer payout = feed.payout(contract);
        int tick = feed.books().listings().of(contract).tick();
        ObjectNode json = KalshiJson.object()
                .put("ticker", ticker)
                .put("event_ticker", eventOf(contract))
                .put("market_type", "binary")
                .put("yes_sub_title", "Simulated " + ticker)
                .put(
                        "status",
                        payout != null
                                ? "determined"
                                : feed.books().trading(contract) == Trading.OPEN ? "active" : "closed")
                .put("result", payout == null ? "" : result(payout))
                .put("exchange_index", ExchangeShards.of(contract))
                .put("notional_value_dollars", "1.0000")
                .put("settlement_timer_seconds", 0)
                .put("settlement_bounds_type", "default")
                .put("can_close_early", true)
                .put("price_level_structure", tick < 100 ? "deci_cent" : "linear_cent");
        putBands(json, tick);
        Stream.of("created_time", "updated_time", "open_time").forEach(field -> json.put(field, LONG_AGO));
        Stream.of("close_time", "latest_expiration_time").forEach(field -> json.put(field, FAR_AHEAD));
        Stream.of("no_sub_title", "expiration_value", "rules_primary", "rules_secondary")
                .forEach(field -> json.put(field, ""));
        Stream.of("volume", "volume_24h", "open_interest").forEach(field -> json.put(field + "_fp", "0.00"));
        Stream.of("last_price", "previous_price", "previous_yes_bid", "previous_yes_ask")
                .forEach(field -> json.put(field + "_dollars", "0.0000"));
        best(json, feed.books().side(contract, true), "yes_bid", "no_ask", 0);
        best(json, feed.books().side(contract, false), "yes_ask", "no_bid", Books.DOLLAR);
        return payout == null ? json : json.put("settlement_value_dollars", KalshiJson.priceText(payout));
    }

    JsonNode events(RestCall call) {
        ObjectNode page = KalshiJson.object().put("cursor", "");
        ArrayNode events = page.putArray("events");
        for (String ticker : call.text("tickers").split(",", -1)) {
            Fee own = ticker.matches(EVENT + "[0-9]{1,7}")
                    ? feed.books()
                            .listings()
                            .of(Integer.parseInt(ticker.substring(EVENT.length())))
                            .fee()
                    : null;
            if (own != null || ticker.equals(EVENT)) {
                ObjectNode event = events.addObject()
                        .put("event_ticker", ticker)
                        .put("series_ticker", SERIES)
                        .put("mutually_exclusive", false);
                Stream.of("title", "sub_title", "collateral_return_type").forEach(field -> event.put(field, ""));
                event.putArray("settlement_sources");
                if (own != null) {
                    charge(event, own, "_override");
                }
            }
        }
        return page;
    }

    JsonNode series(String ticker) {
        if (!ticker.equals(SERIES)) {
            throw new ApiError(404, "not_found");
        }
        ObjectNode series = KalshiJson.object().put("ticker", SERIES);
        Stream.of("frequency", "title", "category", "contract_url", "contract_terms_url")
                .forEach(field -> series.put(field, ""));
        Stream.of("categories", "tags", "settlement_sources", "additional_prohibitions")
                .forEach(series::putArray);
        charge(series, context.settings().fee(), "");
        return KalshiJson.object().set("series", series);
    }

    /** A change of this venue's fee is never scheduled. */
    static JsonNode eventFeeChanges() {
        ObjectNode json = KalshiJson.object().put("cursor", "");
        json.putArray("event_fee_changes");
        return json;
    }

    static JsonNode seriesFeeChanges() {
        ObjectNode json = KalshiJson.object();
        json.putArray("series_fee_change_arr");
        return json;
    }

    private String eventOf(int contract) {
        return feed.books().listings().of(contract).fee() == null ? EVENT : EVENT + contract;
    }

    /** A fee that Kalshi's quadratic kinds cannot describe is called flat, which tells a client nothing. */
    private static void charge(ObjectNode json, Fee fee, String suffix) {
        BigDecimal taker = fee.taker().quadratic();
        BigDecimal maker = fee.maker().quadratic();
        boolean quadratic = Stream.of(fee.taker(), fee.maker())
                        .allMatch(terms ->
                                terms.flat().signum() == 0 && terms.notional().signum() == 0)
                && maker.multiply(BigDecimal.valueOf(4)).compareTo(taker) <= 0;
        json.put(
                        "fee_type" + suffix,
                        !quadratic ? "flat" : maker.signum() > 0 ? "quadratic_with_maker_fees" : "quadratic")
                .put(
                        "fee_multiplier" + suffix,
                        taker.divide(new BigDecimal("0.07"), 9, RoundingMode.DOWN)
                                .doubleValue());
    }

    static void putBands(ObjectNode json, int tick) {
        json.putArray("price_ranges")
                .addObject()
                .put("start", "0.0000")
                .put("end", "1.0000")
                .put("step", KalshiJson.priceText(tick));
    }

    static String result(int payout) {
        return payout == 0 ? "no" : payout == Books.DOLLAR ? "yes" : "scalar";
    }

    private static void best(ObjectNode json, BookSide side, String ofYes, String ofNo, int ifEmpty) {
        int price = side.depth() == 0 ? ifEmpty : side.price(0);
        json.put(ofYes + "_dollars", KalshiJson.priceText(price))
                .put(ofNo + "_dollars", KalshiJson.priceText(Books.DOLLAR - price))
                .put(ofYes + "_size_fp", KalshiJson.sizeText(side.depth() == 0 ? 0 : side.size(0)));
    }
}
