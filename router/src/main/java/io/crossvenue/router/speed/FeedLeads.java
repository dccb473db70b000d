package io.crossvenue.router.speed;

import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * How fresh each venue's feed is on this router. Only a leader may log on, so this is what shows how far the other routers
 * are from a venue. The freshest stamp of a span counts, since a busy reader delays the others. Any thread may call it.
 */
public final class FeedLeads {
    private final Map<String, AtomicLong> leadsNs = new ConcurrentHashMap<>();

    public void heard(String venue, long venueMicros, long nowNs) {
        leadsNs.computeIfAbsent(venue, first -> new AtomicLong(Long.MIN_VALUE))
                .accumulateAndGet(1_000 * venueMicros - nowNs, Math::max);
    }

    /** Since the last call. */
    Map<String, Long> take() {
        Map<String, Long> taken = new TreeMap<>();
        leadsNs.forEach((venue, leadNs) -> taken.put(venue, leadNs.getAndSet(Long.MIN_VALUE)));
        taken.values().removeIf(leadNs -> leadNs == Long.MIN_VALUE);
        return taken;
    }
}
