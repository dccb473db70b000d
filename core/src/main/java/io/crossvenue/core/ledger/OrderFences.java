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
 * Keeps the copies of a rejected FIX order, which other routers may still hold, from becoming an order. A fence is needed
 * only until the log's clock refuses those copies as stale.
 */
public final class OrderFences {
    public static final int FENCES_MAX = 10_000;

    /** Dropping a fence moves the log's clock, so it is kept until no clock could still call its time the future. */
    private static final long KEPT_MICROS = 60_000_000;

    /** In the order in which they were first set, which is within minutes of the order in which they lapse. */
    private final Map<OrderKey, Fence> fences = new LinkedHashMap<>();

    /** No FIX message with this key that is stale by this time can become an order. A later message can. */
    public record Fence(OrderKey key, long staleAtMicros) {}

    OrderFences(List<Fence> stored) {
        stored.forEach(fence -> fences.put(fence.key(), fence));
    }

    public static Refusal fenced() {
        return new Refusal(Kind.NEVER_ENTERED, "a copy was rejected: the order was never entered, and never will be");
    }

    List<Fence> all() {
        return List.copyOf(fences.values());
    }

    /** Returns the time that the log's clock must reach to stand in for the fences that made way, or 0. */
    long set(Fence fence, long atMicros) {
        long clockMicros = 0;
        for (Iterator<Fence> oldest = fences.values().iterator(); oldest.hasNext(); ) {
            long staleAtMicros = oldest.next().staleAtMicros();
            if (staleAtMicros + KEPT_MICROS > atMicros) {
                break;
            }
            clockMicros = Math.max(clockMicros, staleAtMicros + 1);
            oldest.remove();
        }
        // If any was dropped there is room, so a refusal has changed nothing.
        if (fences.size() >= FENCES_MAX && !fences.containsKey(fence.key())) {
            throw new Refusal(Kind.UNAVAILABLE, "too many replayed orders have been rejected lately");
        }
        fences.merge(fence.key(), fence, (old, next) -> old.staleAtMicros() < next.staleAtMicros() ? next : old);
        return clockMicros;
    }

    void requireUnfenced(OrderKey key, Terms terms) {
        FixOrigin message = terms.options().fix();
        Fence fence = message == null ? null : fences.get(key);
        if (message != null && fence != null && message.staleAtMicros() <= fence.staleAtMicros()) {
            throw fenced();
        }
    }
}
