package io.crossvenue.core.gateway;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;

/** An amount of cash for each of some children, the oldest first. A refund is a negative cost. */
final class DatedCosts {
    private final Map<String, Cost> costs = new LinkedHashMap<>();
    private long totalMicros;

    private record Cost(long micros, long atNs) {}

    long totalMicros() {
        return totalMicros;
    }

    /** Adds to what the child already has, and dates the sum anew. */
    void add(String childId, long micros, long nowNs) {
        long sumMicros = remove(childId) + micros;
        costs.put(childId, new Cost(sumMicros, nowNs));
        totalMicros += sumMicros;
    }

    /** Returns what the child had, or 0. */
    long remove(String childId) {
        Cost cost = costs.remove(childId);
        long micros = cost == null ? 0 : cost.micros;
        totalMicros -= micros;
        return micros;
    }

    void takeOffOldest(long micros) {
        long leftMicros = micros;
        for (Map.Entry<String, Cost> each : costs.entrySet()) {
            if (leftMicros <= 0) {
                return;
            }
            Cost cost = each.getValue();
            long partMicros = Math.min(leftMicros, cost.micros);
            each.setValue(new Cost(cost.micros - partMicros, cost.atNs));
            totalMicros -= partMicros;
            leftMicros -= partMicros;
        }
    }

    void dropThrough(long atNs) {
        for (Iterator<Cost> oldestFirst = costs.values().iterator(); oldestFirst.hasNext(); ) {
            Cost cost = oldestFirst.next();
            if (cost.atNs - atNs > 0) {
                return;
            }
            totalMicros -= cost.micros;
            oldestFirst.remove();
        }
    }

    void clear() {
        costs.clear();
        totalMicros = 0;
    }
}
