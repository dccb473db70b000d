package io.crossvenue.venuekalshi.markets;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.core.Time;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One market as it was last read, under the stream's recent events. Reads are cached for some seconds, so one that follows
 * an event may not show it. An event never opens a market: that waits for a read.
 */
final class MarketNews {
    static final long USUAL_CACHE_NS = 5_000 * Time.MILLIS;

    /** Kalshi says that a read can be several seconds old. */
    static final long READS_TRAIL_NS = 15_000 * Time.MILLIS;

    private static final String ACTIVATED = "activated";

    /** The latest of each type, oldest first. */
    private final Map<String, Heard> events = new LinkedHashMap<>();

    private @Nullable KalshiMarket lastRead;

    /** When the market, as last read, is to open or close, on the venue's clock. The stream says nothing then. */
    private long scheduledMicros = Long.MAX_VALUE;

    private record Heard(JsonNode event, long atNs) {}

    /** Kalshi documents two ways to say so. */
    private static boolean activates(JsonNode event) {
        String type = event.path("event_type").asText("");
        return type.equals(ACTIVATED)
                || (type.equals("deactivated") && !event.path("is_deactivated").asBoolean(true));
    }

    void heard(JsonNode event, long nowNs) {
        String type = activates(event) ? ACTIVATED : event.path("event_type").asText("");
        if (type.equals(ACTIVATED)) {
            events.keySet().retainAll(Set.of("price_level_structure_updated"));
        }
        events.remove(type);
        events.put(type, new Heard(event, nowNs));
    }

    /** A result stands for as long as reads show the market as not yet closed. */
    void read(@Nullable JsonNode json, long nowNs, long venueMicros) {
        KalshiMarket market = json == null ? null : KalshiMarket.of(json);
        lastRead = market;
        long atMicros = json == null ? 0 : KalshiMarket.nextChangeMicros(json);
        scheduledMicros = atMicros > venueMicros - READS_TRAIL_NS / 1_000 ? atMicros : Long.MAX_VALUE;
        boolean closed = market != null && market.hasClosed();
        events.entrySet()
                .removeIf(each -> nowNs - each.getValue().atNs >= READS_TRAIL_NS
                        && (closed || !each.getKey().equals("determined")));
    }

    /** Whether its scheduled open or close has passed, and no read has shown that yet. */
    boolean overdue(long venueMicros) {
        return venueMicros >= scheduledMicros;
    }

    /** Null if no read has shown the market. One that is past its close is only paused, since the close may have been put off. */
    @Nullable
    KalshiMarket current(long venueMicros) {
        KalshiMarket market = lastRead;
        for (Heard heard : events.values()) {
            market = market == null ? null : market.after(heard.event, venueMicros);
        }
        return market != null && overdue(venueMicros) ? market.paused() : market;
    }
}
