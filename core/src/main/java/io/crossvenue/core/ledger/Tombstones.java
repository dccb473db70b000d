package io.crossvenue.core.ledger;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.Refusal.Kind;
import io.crossvenue.core.order.FixOrigin;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.Terms;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps the copies of a rejected FIX order, which other routers may still hold, from becoming an order. A tombstone is needed
 * only until the log's clock refuses those copies as stale.
 */
public final class Tombstones {
    public static final int TOMBSTONES_MAX = 10_000;

    /** Dropping a tombstone moves the log's clock, so it is kept until no clock could still call its time the future. */
    private static final long KEPT_MICROS = 60_000_000;

    /** In the order in which they were first set, which is within minutes of the order in which they lapse. */
    private final Map<OrderKey, Tombstone> tombstones = new LinkedHashMap<>();

    /** No FIX message with this key that is stale by this time can become an order. A later message can. */
    public record Tombstone(OrderKey key, long staleAtMicros) {}

    Tombstones(List<Tombstone> stored) {
        stored.forEach(tombstone -> tombstones.put(tombstone.key(), tombstone));
    }

    public static Refusal refusal() {
        return new Refusal(Kind.NEVER_ENTERED, "a copy was rejected: the order was never entered, and never will be");
    }

    List<Tombstone> all() {
        return List.copyOf(tombstones.values());
    }

    /** Returns the time that the log's clock must reach to stand in for the tombstones that made way, or 0. */
    long set(Tombstone tombstone, long atMicros) {
        long clockMicros = 0;
        for (Iterator<Tombstone> oldest = tombstones.values().iterator(); oldest.hasNext(); ) {
            long staleAtMicros = oldest.next().staleAtMicros();
            if (staleAtMicros + KEPT_MICROS > atMicros) {
                break;
            }
            clockMicros = Math.max(clockMicros, staleAtMicros + 1);
            oldest.remove();
        }
        // If any was dropped there is room, so a refusal has changed nothing.
        if (tombstones.size() >= TOMBSTONES_MAX && !tombstones.containsKey(tombstone.key())) {
            throw new Refusal(Kind.UNAVAILABLE, "too many replayed orders have been rejected lately");
        }
        tombstones.merge(
                tombstone.key(), tombstone, (old, next) -> old.staleAtMicros() < next.staleAtMicros() ? next : old);
        return clockMicros;
    }

    void requireNone(OrderKey key, Terms terms) {
        FixOrigin message = terms.options().fix();
        Tombstone tombstone = message == null ? null : tombstones.get(key);
        if (message != null && tombstone != null && message.staleAtMicros() <= tombstone.staleAtMicros()) {
            throw refusal();
        }
    }
}
