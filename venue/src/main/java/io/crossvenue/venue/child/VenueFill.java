package io.crossvenue.venue.child;

import io.crossvenue.venuefix.orders.Reply.Trade;

/** One fill of a child, at a time on the venue's clock. Fills are numbered from 1 over the venue's whole record. */
public record VenueFill(long number, long atMicros, int price, long size, long feeMicros, boolean maker) {
    public String execId(String venue) {
        return venue + '-' + number;
    }

    public Trade asTrade(String venue) {
        return new Trade(execId(venue), price, size, feeMicros, maker, atMicros, null);
    }
}
