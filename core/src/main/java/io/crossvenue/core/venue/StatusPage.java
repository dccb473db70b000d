package io.crossvenue.core.venue;

import java.util.List;

/**
 * One page of a venue's answer to a mass status request. Times are on the venue's clock.
 *
 * @param nextCursor whatever the adapter needs to ask for the next page; empty on the last
 * @param ofOtherShards see {@link Guarantees#withListsOfAllShards}
 */
public record StatusPage(
        String requestId,
        long atMicros,
        long asOfMicros,
        List<ListedChild> children,
        String nextCursor,
        List<String> ofOtherShards) {

    public StatusPage(String requestId, long atMicros, long asOfMicros, List<ListedChild> children, String nextCursor) {
        this(requestId, atMicros, asOfMicros, children, nextCursor, List.of());
    }
}
