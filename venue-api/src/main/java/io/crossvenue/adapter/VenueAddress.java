package io.crossvenue.adapter;

import io.crossvenue.platform.Address;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the configuration says of how to reach a venue.
 *
 * @param settings whatever else its adapter needs, such as a URL or the absolute path of a key
 * @param password for logons, from the venue's {@code passwordFile}. It is null if there is none, and in {@code init}.
 */
public record VenueAddress(
        String name,
        @Nullable Address orders,
        @Nullable Address feed,
        Map<String, String> settings,
        @Nullable String password) {
    public VenueAddress(String name, @Nullable Address orders, @Nullable Address feed, Map<String, String> settings) {
        this(name, orders, feed, settings, null);
    }

    /** Leaves the password out, since this may be logged. */
    @Override
    public String toString() {
        return name + " (orders " + orders + ", feed " + feed + ")";
    }
}
