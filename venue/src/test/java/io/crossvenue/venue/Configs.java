package io.crossvenue.venue;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.crossvenue.venue.config.VenueConfig;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Settings from terse JSON, with bare keys and single quotes. */
public final class Configs {
    static final ObjectMapper JSON = new ObjectMapper()
            .enable(JsonParser.Feature.ALLOW_UNQUOTED_FIELD_NAMES, JsonParser.Feature.ALLOW_SINGLE_QUOTES);

    private Configs() {}

    public static <T> T read(String json, Class<T> type) {
        try {
            return JSON.readValue(json, type);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A still, instant, faultless venue called alder, with these keys changed. */
    public static VenueConfig venue(String keys) {
        ObjectNode config = read(
                "{name: 'alder', seed: 1, fix: 'alder:1', feed: 'alder:2', record: 'alder.jsonl', contracts: 3, venue: {}}",
                ObjectNode.class);
        return JSON.convertValue(config.setAll(read("{" + keys + "}", ObjectNode.class)), VenueConfig.class);
    }

    /** The default scenario's market, with these keys changed. */
    public static String market(String keys) {
        ObjectNode market = read(
                "{updatesPerSec: 200000, skew: 1, movesPerSec: 100, rivalTakesPerSec: 1000, listedShare: 1,"
                        + " spread: '0.03', venueGap: '0.01', topSize: 685, levels: 15, refillMs: 250}",
                ObjectNode.class);
        return market.setAll(read("{" + keys + "}", ObjectNode.class)).toString();
    }
}
