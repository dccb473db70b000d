package io.crossvenue.core.venue;

import java.util.List;

/**
 * One page of a venue's answer to a mass status request. Times are on the venue's clock.
 *
 * @param nextCursor 0 on the last page
 */
public record StatusPage(
        String requestId, long atMicros, long asOfMicros, List<ListedChild> children, long nextCursor) {}
