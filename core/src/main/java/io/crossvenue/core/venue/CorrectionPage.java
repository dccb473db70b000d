package io.crossvenue.core.venue;

import java.util.List;

/**
 * Some of the busts and price corrections that a venue has made to this shard's fills, oldest first.
 *
 * @param reports one for each. They tell nothing of their children's states.
 * @param cursor where the next page starts
 */
public record CorrectionPage(String requestId, long atMicros, List<VenueReport.Found> reports, long cursor) {}
