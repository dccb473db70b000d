package io.crossvenue.core.venue;

import java.util.List;
import java.util.regex.Pattern;

/**
 * Some of the busts and price corrections that a venue has made to this shard's fills, oldest first.
 *
 * @param reports one for each. They tell nothing of their children's states.
 * @param cursor where the next page starts, even after the last. The router stores it, so it must still serve after a failover.
 *     It has at most 1,024 printable ASCII characters, and is empty for the start of the list.
 */
public record CorrectionPage(String requestId, long atMicros, List<VenueReport.Found> reports, String cursor) {
    private static final Pattern CURSOR = Pattern.compile("[ -~]{0,1024}");

    public CorrectionPage {
        if (!CURSOR.matcher(cursor).matches()) {
            throw new IllegalArgumentException(
                    "a cursor of corrections must be at most 1,024 printable ASCII characters");
        }
    }
}
