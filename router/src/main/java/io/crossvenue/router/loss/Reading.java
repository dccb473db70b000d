package io.crossvenue.router.loss;

import java.util.HashMap;
import java.util.Map;

/**
 * What one shard's leader said of the limited traders' losses.
 *
 * @param atMicros when it was asked, by the cluster's clock
 * @param dayMicros the start of the day that they are of
 * @param revision of its desk
 * @param micros by trader, but for those at 0
 */
public record Reading(long atMicros, long dayMicros, int revision, Map<String, Long> micros) {
    /** Pages of two days make a reading that counts for neither. */
    Reading followedBy(Reading rest) {
        Map<String, Long> all = new HashMap<>(micros);
        all.putAll(rest.micros);
        return new Reading(atMicros, dayMicros == rest.dayMicros ? dayMicros : -1, revision, all);
    }
}
