package io.crossvenue.adapter;

import io.crossvenue.platform.Address;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the configuration says of how to reach a venue.
 *
 * @param settings whatever else its adapter needs, such as a URL or the absolute path of a key
 */
public record VenueAddress(
        String name, @Nullable Address orders, @Nullable Address feed, Map<String, String> settings) {}
