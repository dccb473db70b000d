package io.crossvenue.core.session;

import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderRef;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The ClOrdIDs of the FIX replacements and cancels that were refused last, as part of shard 0's ledger. They name no order, but a
 * request that uses one must not be told "unknown order", since the order that it means may still trade.
 */
public final class RefusedNames {
    public static final int PER_TRADER_MAX = 1_000;
    static final int ALL_MAX = 20_000;

    /** Oldest first, here and for each trader. */
    private final Map<OrderKey, Name> names = new LinkedHashMap<>();

    private final Map<String, Set<OrderKey>> byTrader = new HashMap<>();

    /** A refused request's own key, and the order that it was for. It is stored. */
    public record Name(OrderKey key, OrderRef order) {}

    public RefusedNames(List<Name> stored) {
        stored.forEach(this::add);
    }

    public List<Name> all() {
        return List.copyOf(names.values());
    }

    public @Nullable Name get(OrderKey key) {
        return names.get(key);
    }

    public void add(Name name) {
        drop(name.key());
        names.put(name.key(), name);
        Set<OrderKey> own = byTrader.computeIfAbsent(name.key().trader(), trader -> new LinkedHashSet<>());
        own.add(name.key());
        if (own.size() > PER_TRADER_MAX) {
            drop(own.iterator().next());
        } else if (names.size() > ALL_MAX) {
            drop(names.keySet().iterator().next());
        }
    }

    private void drop(OrderKey key) {
        if (names.remove(key) != null) {
            Set<OrderKey> own = Objects.requireNonNull(byTrader.get(key.trader()));
            own.remove(key);
            byTrader.remove(key.trader(), Set.of());
        }
    }
}
