package io.crossvenue.core.ledger;

import java.util.HashMap;
import java.util.Map;

/**
 * What a reduce-only order may still send. A size is negative where children may already close too much.
 *
 * @param byVenue to each venue that it may use
 * @param net to all of them together
 */
public record ClosingRoom(Map<String, Long> byVenue, long net) {
    /** Larger than any position, and safe to add to. */
    static final long UNBOUNDED = Long.MAX_VALUE / 2;

    public long on(String venue) {
        return byVenue.getOrDefault(venue, 0L);
    }

    public long total() {
        long parts =
                byVenue.values().stream().mapToLong(size -> Math.max(0, size)).sum();
        return Math.max(0, Math.min(parts, net));
    }

    /** Whether a close's child there could take the venue's part, or the whole position, past flat. */
    public boolean isOverdrawn(String venue) {
        return net < 0 || on(venue) < 0;
    }

    /** After children of these sizes have gone to their venues, or with a sign of 1, have come back. */
    public ClosingRoom plus(Map<String, Long> sizes, int sign) {
        Map<String, Long> parts = new HashMap<>(byVenue);
        sizes.forEach((venue, size) -> parts.computeIfPresent(venue, (same, held) -> held + sign * size));
        return new ClosingRoom(
                parts,
                net + sign * sizes.values().stream().mapToLong(size -> size).sum());
    }
}
