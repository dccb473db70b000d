package io.crossvenue.lab.scenario;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.crossvenue.config.FeeEntry;
import io.crossvenue.config.VenueEntry;
import io.crossvenue.venue.config.VenueConfig;
import io.crossvenue.venue.config.VenueSettings;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What a desk would be told of a venue: its published terms, and none of its faults or delays. */
public final class PublishedTerms {
    private static final ObjectMapper JSON = new ObjectMapper();

    private PublishedTerms() {}

    /** The file has the key of the desk, if the protocol needs one. */
    public static VenueEntry of(VenueConfig config, Path keyFile) {
        VenueSettings venue = config.venue();
        boolean kalshi = venue.protocol() == VenueSettings.Protocol.KALSHI;
        return new VenueEntry(
                config.fix(),
                config.feed(),
                JSON.convertValue(venue.finality(), String.class),
                venue.tick(),
                JSON.convertValue(venue.fee(), FeeEntry.class),
                whole(venue.messagesPerSec()),
                whole(venue.queriesPerSec()),
                config.tls() != null,
                null,
                JSON.convertValue(venue.selfTrade(), String.class),
                JSON.convertValue(venue.selfTradeScope(), String.class),
                kalshi ? "kalshi" : null,
                null,
                kalshi
                        ? new TreeMap<>(Map.of(
                                "keyId",
                                "desk",
                                "keyFile",
                                keyFile.toAbsolutePath().toString(),
                                "userStream",
                                config.fix().toString()))
                        : null,
                null,
                null,
                venue.sizeStep(),
                venue.sessions(),
                venue.sessions());
    }

    private static @Nullable Integer whole(@Nullable Double perSec) {
        return perSec == null ? null : Math.max(1, perSec.intValue());
    }
}
