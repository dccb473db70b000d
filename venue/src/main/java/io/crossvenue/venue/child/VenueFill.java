package io.crossvenue.venue.child;

import io.crossvenue.venue.config.VenueConfig;
import io.crossvenue.venue.config.VenueSettings;
import io.crossvenue.venuefix.orders.Reply.Trade;
import java.util.Locale;

/** One fill of a child, at a time on the venue's clock. Fills are numbered from 1 over the venue's whole record. */
public record VenueFill(long number, long atMicros, int price, long size, long feeMicros, boolean maker) {
    /** The same on the wire and in the record. It ends with the fill's number, and in Kalshi's protocol it has the form of a UUID. */
    public String execId(VenueConfig venue) {
        return venue.venue().protocol() == VenueSettings.Protocol.KALSHI
                ? String.format(
                        Locale.ROOT, "%08x-0000-4000-8000-%012d", venue.name().hashCode(), number)
                : venue.name() + '-' + number;
    }

    public Trade asTrade(VenueConfig venue) {
        return new Trade(execId(venue), price, size, feeMicros, maker, atMicros, null);
    }
}
