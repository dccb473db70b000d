package io.crossvenue.core.legacy;

import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderRef;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Replays what releases up to 0.4.0 logged when they refused a FIX request. Nothing writes these records now, and they decide
 * nothing. But a tombstone moved the log's clock when it lapsed, and a replica that replays the log must reach the same clock as
 * one that starts from a snapshot.
 */
public final class TombstoneReplay {
    private static final long KEPT_MICROS = 60_000_000;

    /** In the order in which they were first set. */
    private final Map<OrderKey, Tombstone> tombstones = new LinkedHashMap<>();

    /** It kept out the FIX messages with this key that were stale by this time. */
    public record Tombstone(OrderKey key, long staleAtMicros) {}

    /** A refused request's ClOrdID, and the order that it was for. */
    public record RefusedName(OrderKey key, OrderRef order) {}

    public TombstoneReplay(List<Tombstone> stored) {
        stored.forEach(this::add);
    }

    public List<Tombstone> all() {
        return List.copyOf(tombstones.values());
    }

    /** The log has passed the last entry of those releases. */
    public void end() {
        tombstones.clear();
    }

    /** Returns the time that the log's clock then reached, or 0. */
    public long dropLapsed(long atMicros) {
        long clockMicros = 0;
        for (Iterator<Tombstone> oldest = tombstones.values().iterator(); oldest.hasNext(); oldest.remove()) {
            long staleAtMicros = oldest.next().staleAtMicros();
            if (staleAtMicros + KEPT_MICROS > atMicros) {
                break;
            }
            clockMicros = Math.max(clockMicros, staleAtMicros + 1);
        }
        return clockMicros;
    }

    public void add(Tombstone tombstone) {
        tombstones.merge(
                tombstone.key(), tombstone, (old, next) -> old.staleAtMicros() < next.staleAtMicros() ? next : old);
    }
}
