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
 * The ClOrdIDs of the FIX replacements and cancels that were refused last, as part of shard 0's ledger. An engine may go on naming an
 * order by one, in any session.
 */
public final class RefusedNames {
    public static final int PER_TRADER_MAX = 1_000;
    static final int ALL_MAX = 20_000;

    /** Oldest first, here and for each trader. */
    private final Map<OrderKey, Name> names = new LinkedHashMap<>();

    private final Map<String, Set<OrderKey>> byTrader = new HashMap<>();

    /**
     * A refused request's own key, and the order that it was for, as far as that could be traced. It is stored.
     *
     * @param readBy the SenderCompID of its engine, once that has read the refusal, and until then ""
     */
    public record Name(OrderKey key, OrderRef order, String readBy) {
        public Name(OrderKey key, OrderRef order) {
            this(key, order, "");
        }

        /** A new order has taken the name, so it stands for no other. */
        public static Name taken(OrderKey key) {
            return new Name(key, new OrderRef.ByKey(key));
        }

        /** A trader who knows of the refusal may give the name to a new order, and only that engine's session would see it. */
        public boolean serves(String senderCompId) {
            return readBy.isEmpty() || readBy.equals(senderCompId);
        }
    }

    public RefusedNames(List<Name> stored) {
        stored.forEach(this::keep);
    }

    public List<Name> all() {
        return List.copyOf(names.values());
    }

    public @Nullable Name get(OrderKey key) {
        return names.get(key);
    }

    /** That a refusal has been read is only noted, and brings back no name that has since been dropped or used again. */
    public void add(Name name) {
        if (name.equals(Name.taken(name.key()))) {
            drop(name.key());
        } else if (name.readBy().isEmpty() || new Name(name.key(), name.order()).equals(get(name.key()))) {
            keep(name);
        }
    }

    private void keep(Name name) {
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
