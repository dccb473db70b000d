package io.crossvenue.core.lead.expiry;

import io.crossvenue.core.gateway.ReservedCancels;
import io.crossvenue.core.lead.expiry.CancelQueue.Crowd;
import io.crossvenue.core.lead.expiry.Expiries.Due;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** How the cancels of expiring orders would queue at the leader, and at each venue. */
final class CancelForecast {
    /** A child can fill for this long after its expiry, while it waits for the leader. */
    private static final long LEADER_GRACE_MICROS = 250_000;

    final CancelQueue atLeader;
    final Map<String, CancelQueue> atVenues = new LinkedHashMap<>();

    /** No order that expires later could need withdrawing yet. */
    final long horizonMicros;

    /** Of that many cancels, counting on that share of each rate, if withdrawals began at {@code soonMicros}. */
    CancelForecast(int count, double leaderPerSec, Map<String, Double> venuesPerSec, double share, long soonMicros) {
        atLeader = new CancelQueue(share * leaderPerSec, LEADER_GRACE_MICROS, soonMicros);
        venuesPerSec.forEach((venue, perSec) -> atVenues.put(
                venue,
                new CancelQueue(
                        share * ReservedCancels.RATE_SHARE * perSec, ReservedCancels.BURST_MICROS, soonMicros)));
        horizonMicros = atVenues.values().stream()
                .mapToLong(cancels -> cancels.horizonMicros(count))
                .reduce(atLeader.horizonMicros(count), Math::max);
    }

    /** Earliest first. */
    void add(Due due) {
        for (String venue : due.cancels()) {
            atLeader.add(due);
            CancelQueue atVenue = atVenues.get(venue);
            if (atVenue != null) {
                atVenue.add(due);
            }
        }
    }

    /** The crowd with the largest surplus, if any has one. */
    @Nullable
    Crowd worst() {
        Crowd worst = atLeader.worst();
        for (CancelQueue cancels : atVenues.values()) {
            Crowd there = cancels.worst();
            worst = there != null && (worst == null || there.surplus() > worst.surplus()) ? there : worst;
        }
        return worst;
    }
}
