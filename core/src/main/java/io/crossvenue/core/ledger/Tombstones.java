package io.crossvenue.core.ledger;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.Refusal.Kind;
import io.crossvenue.core.order.FixOrigin;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.Terms;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps the copies of a refused FIX order or replacement, which other routers may still hold, from taking effect. A tombstone
 * is needed only until the log's clock refuses those copies as stale.
 */
public final class Tombstones {
    public static final int TOMBSTONES_MAX = 10_000;

    /** Asking about unknown orders leaves tombstones too, and one trader must not use up the room of all. */
    public static final int SHARE_MAX = TOMBSTONES_MAX / 4;

    /** Dropping a tombstone moves the log's clock, so it is kept until no clock could still call its time the future. */
    private static final long KEPT_MICROS = 60_000_000;

    /** In the order in which they were first set, which is within minutes of the order in which they lapse. */
    private final Map<OrderKey, Tombstone> tombstones = new LinkedHashMap<>();

    private final Map<String, Integer> byTrader = new HashMap<>();

    /** No FIX message with this key that is stale by this time can become an order. A later message can. */
    public record Tombstone(OrderKey key, long staleAtMicros) {}

    Tombstones(List<Tombstone> stored) {
        stored.forEach(this::add);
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
            Tombstone next = oldest.next();
            if (!lapsed(next, atMicros)) {
                break;
            }
            clockMicros = Math.max(clockMicros, next.staleAtMicros() + 1);
            byTrader.computeIfPresent(next.key().trader(), (trader, count) -> count == 1 ? null : count - 1);
            oldest.remove();
        }
        // If any was dropped there is room, so a refusal has changed nothing.
        if (tombstones.size() >= TOMBSTONES_MAX && !tombstones.containsKey(tombstone.key())) {
            throw new Refusal(Kind.UNAVAILABLE, "too many replayed orders have been rejected lately");
        }
        add(tombstone);
        return clockMicros;
    }

    /** 0 if the key has no tombstone. */
    public long staleAtMicros(OrderKey key) {
        Tombstone tombstone = tombstones.get(key);
        return tombstone == null ? 0 : tombstone.staleAtMicros();
    }

    /** Only a new tombstone clears lapsed ones away, so one is let through whenever it would. */
    public void requireShareLeft(OrderKey key, long atMicros) {
        if (byTrader.getOrDefault(key.trader(), 0) >= SHARE_MAX
                && !tombstones.containsKey(key)
                && !lapsed(tombstones.values().iterator().next(), atMicros)) {
            throw new Refusal(Kind.UNAVAILABLE, "too many of your requests have named unknown orders lately");
        }
    }

    private void add(Tombstone tombstone) {
        if (!tombstones.containsKey(tombstone.key())) {
            byTrader.merge(tombstone.key().trader(), 1, Integer::sum);
        }
        tombstones.merge(
                tombstone.key(), tombstone, (old, next) -> old.staleAtMicros() < next.staleAtMicros() ? next : old);
    }

    private static boolean lapsed(Tombstone tombstone, long atMicros) {
        return tombstone.staleAtMicros() + KEPT_MICROS <= atMicros;
    }

    void requireNone(OrderKey key, Terms terms) {
        FixOrigin message = terms.options().fix();
        Tombstone tombstone = message == null ? null : tombstones.get(key);
        if (message != null && tombstone != null && message.staleAtMicros() <= tombstone.staleAtMicros()) {
            throw refusal();
        }
    }
}
