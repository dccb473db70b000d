package io.crossvenue.venuekalshi.markets;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.core.Time;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Which of Kalshi's exchange shards are paused. Only its status says so, but a new order in a book shows that a pause is over. */
final class ExchangePauses {
    /** A change in a book may trail the status, so it counts only once the status has gone unanswered for so long. */
    private static final long STATUS_STANDS_NS = 3_000 * Time.MILLIS;

    private final Set<Integer> paused = new HashSet<>();
    private final Set<Integer> exchanges = new HashSet<>(Set.of(0));

    /** The last reading of each, if that showed it as not trading. */
    private final Map<Integer, JsonNode> inactive = new HashMap<>();

    private long heardNs;

    /**
     * The top of the status speaks only for exchange shard 0, and the list of the others may be missing, which leaves them as they
     * were. Another is also shown as inactive if Kalshi has just failed to ask it, so that takes two readings.
     */
    void heard(JsonNode status, long nowNs) {
        Map<Integer, JsonNode> listed = new HashMap<>(Map.of(0, status));
        status.path("exchange_index_statuses")
                .forEach(each -> listed.putIfAbsent(each.path("exchange_index").asInt(), each));
        if (status.hasNonNull("exchange_index_statuses")) {
            exchanges.clear();
            paused.retainAll(listed.keySet());
        }
        exchanges.addAll(listed.keySet());
        boolean firstTrades = status.path("trading_active").asBoolean(true);
        listed.forEach((exchange, each) -> {
            if (each.path("trading_active").asBoolean(true)) {
                inactive.remove(exchange);
                paused.remove(exchange);
            } else if (inactive.put(exchange, each) != null || !firstTrades) {
                paused.add(exchange);
            }
        });
        heardNs = nowNs;
    }

    /** A market trades there, though no status may have listed it. */
    void exists(int exchange) {
        exchanges.add(exchange);
    }

    /** Those in a pause of trading alone. In a pause of the whole exchange, Kalshi refuses cancels too. */
    Set<Integer> takingCancels() {
        return inactive.entrySet().stream()
                .filter(each -> paused.contains(each.getKey())
                        && each.getValue().path("exchange_active").asBoolean())
                .map(Map.Entry::getKey)
                .collect(Collectors.toUnmodifiableSet());
    }

    /** An order has entered a book there. Returns whether that ends a pause. */
    boolean tookAnOrder(int exchange, long nowNs) {
        return nowNs - heardNs >= STATUS_STANDS_NS && paused.remove(exchange);
    }

    boolean onlyOneExists() {
        return exchanges.size() == 1;
    }

    boolean all() {
        return paused.containsAll(exchanges);
    }

    /** Empty if all are paused, which is a halt of the venue. */
    Set<Integer> some() {
        return all() ? Set.of() : Set.copyOf(paused);
    }
}
