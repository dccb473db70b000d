package io.crossvenue.venuekalshi.markets;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.adapter.MarketList;
import io.crossvenue.core.Time;
import io.crossvenue.platform.Loop;
import io.crossvenue.venuekalshi.link.KalshiAccount;
import io.crossvenue.venuekalshi.link.RestPool;
import io.crossvenue.venuekalshi.wire.KalshiJson;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reads all of Kalshi's open markets, or those of one series or event, slowly enough to leave the account's reads to its routers. */
public final class MarketPages {
    private static final List<String> FILTERS = List.of("series", "event");
    private static final long BETWEEN_PAGES_NS = 250 * Time.MILLIS;
    private static final int TRIES = 5;

    private final Loop loop;
    private final RestPool reads;
    private final Map<String, String> filters;
    private final MarketList list;

    public MarketPages(KalshiAccount account, Map<String, String> filters, MarketList list) {
        if (!FILTERS.containsAll(filters.keySet())) {
            throw new IllegalArgumentException(
                    "Kalshi's markets can be filtered only by " + String.join(" and ", FILTERS));
        }
        this.filters = filters;
        this.list = list;
        loop = account.loop();
        reads = new RestPool(account, account.reads());
    }

    public void read() {
        read("", 1);
    }

    private void read(String cursor, int attempt) {
        String uri = RestPool.uri(
                "/markets",
                "status",
                "open",
                "mve_filter",
                "exclude",
                "series_ticker",
                filters.get("series"),
                "event_ticker",
                filters.get("event"),
                "limit",
                1_000,
                "cursor",
                cursor);
        reads.get(uri, answer -> {
            if (answer.ok() && answer.body().has("markets")) {
                page(answer.body());
            } else if (attempt < TRIES && (answer.status() / 100 != 4 || answer.rateLimited())) {
                loop.schedule(BETWEEN_PAGES_NS * attempt, () -> read(cursor, attempt + 1));
            } else {
                reads.close();
                list.failed(answer.describe());
            }
        });
    }

    private void page(JsonNode page) {
        for (JsonNode market : page.path("markets")) {
            String title = Stream.of("title", "yes_sub_title")
                    .map(field -> market.path(field).asText(""))
                    .filter(part -> !part.isEmpty())
                    .distinct()
                    .collect(Collectors.joining(": "));
            list.market(
                    KalshiJson.text(market, "ticker"),
                    title,
                    market.path("event_ticker").asText(""),
                    KalshiJson.time(market, "close_time"));
        }
        String next = page.path("cursor").asText("");
        if (next.isEmpty()) {
            reads.close();
            list.ended();
        } else {
            loop.schedule(BETWEEN_PAGES_NS, () -> read(next, 1));
        }
    }
}
