package io.crossvenue.core.lead.routing;

import io.crossvenue.core.Time;
import java.util.HashMap;
import java.util.Map;

/**
 * The prices on each venue at which one order's takers have found nothing. A feed can show an offer that nobody can
 * trade with, so the order leaves such an offer out for a growing time, and goes on to the next best. Its first miss
 * hides nothing, since the size may have gone and come back.
 */
final class Misses {
    private static final long FIRST_PAUSE_NS = 20 * Time.MILLIS;
    private static final long PAUSE_MAX_NS = 1_000 * Time.MILLIS;

    private final Map<String, Miss> lastByVenue = new HashMap<>(0);

    /** Each pause runs from the order's last miss anywhere, or two slow venues could take turns to hide a third. */
    private long missedNs;

    /** {@code cost} is the child's price of YES, as a cost. It would have taken any better price too. */
    private record Miss(long cost, long pauseNs) {}

    void missed(String venue, long cost, long nowNs) {
        Miss last = lastByVenue.get(venue);
        long pauseNs = last == null ? 0 : Math.min(PAUSE_MAX_NS, Math.max(FIRST_PAUSE_NS, 2 * last.pauseNs));
        lastByVenue.put(venue, new Miss(cost, pauseNs));
        missedNs = nowNs;
    }

    void filled(String venue) {
        lastByVenue.remove(venue);
    }

    /** The order leaves out the venue's prices up to this cost. */
    long hiddenThrough(String venue, long nowNs) {
        Miss last = lastByVenue.get(venue);
        return last != null && nowNs - missedNs < last.pauseNs ? last.cost : Long.MIN_VALUE;
    }

    /** How long until some offer that is left out counts again, or {@link Long#MAX_VALUE}. */
    long nextTryNs(long nowNs) {
        return lastByVenue.values().stream()
                .mapToLong(miss -> missedNs + miss.pauseNs - nowNs)
                .filter(leftNs -> leftNs > 0)
                .min()
                .orElse(Long.MAX_VALUE);
    }
}
