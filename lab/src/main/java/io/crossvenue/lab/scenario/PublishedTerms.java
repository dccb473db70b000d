package io.crossvenue.lab.scenario;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.crossvenue.config.FeeEntry;
import io.crossvenue.config.VenueEntry;
import io.crossvenue.venue.config.VenueConfig;
import io.crossvenue.venue.config.VenueSettings;
import org.jspecify.annotations.Nullable;

/** What a desk would be told of a venue: its published terms, and none of its faults or delays. */
public final class PublishedTerms {
    private static final ObjectMapper JSON = new ObjectMapper();

    private PublishedTerms() {}

    public static VenueEntry of(VenueConfig config) {
        VenueSettings venue = config.venue();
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
                null,
                null,
                null,
                null,
                null,
                venue.sizeStep());
    }

    private static @Nullable Integer whole(@Nullable Double perSec) {
        return perSec == null ? null : Math.max(1, perSec.intValue());
    }
}
