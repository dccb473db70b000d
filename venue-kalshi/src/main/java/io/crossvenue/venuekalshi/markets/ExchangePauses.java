package io.crossvenue.venuekalshi.markets;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.core.Time;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Which of Kalshi's exchange shards are paused. Only its status says so, but a new order in a book shows that a pause is over. */
final class ExchangePauses {
    /** A change in a book may trail the status, so it counts only once the status has gone unanswered for so long. */
    private static final long STATUS_STANDS_NS = 3_000 * Time.MILLIS;

    private final Set<Integer> paused = new HashSet<>();
    private Set<Integer> lastInactive = Set.of();
    private int exchanges = 1;
    private long heardNs;

    /** The top of the status speaks only for exchange shard 0. Another is also shown as inactive if Kalshi has just failed to ask it. */
    void heard(JsonNode status, long nowNs) {
        Map<Integer, JsonNode> inactive = new HashMap<>(Map.of(0, status));
        status.path("exchange_index_statuses")
                .forEach(
                        each -> inactive.putIfAbsent(each.path("exchange_index").asInt(), each));
        exchanges = inactive.size();
        inactive.values().removeIf(each -> each.path("trading_active").asBoolean(true));
        paused.clear();
        paused.addAll(inactive.keySet());
        if (!paused.contains(0)) {
            paused.retainAll(lastInactive);
        }
        lastInactive = inactive.keySet();
        heardNs = nowNs;
    }

    /** An order has entered a book there. Returns whether that ends a pause. */
    boolean tookAnOrder(int exchange, long nowNs) {
        return nowNs - heardNs >= STATUS_STANDS_NS && paused.remove(exchange);
    }

    boolean all() {
        return paused.size() == exchanges;
    }

    /** Empty if all are paused, which is a halt of the venue. */
    Set<Integer> some() {
        return all() ? Set.of() : Set.copyOf(paused);
    }
}
