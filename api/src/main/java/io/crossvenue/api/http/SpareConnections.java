package io.crossvenue.api.http;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Finds a connection that its trader can do without. Slow answers make traders open more connections, which
 * would keep other traders' streams out of a full router. Any thread may use it.
 */
final class SpareConnections {
    /** A trader needs one connection for a stream, and one for requests. */
    static final int NEEDED_BY_EACH = 2;

    /** Bounds one search. The next goes on from where it stopped. */
    static final int SEARCHED_MAX = 256;

    /** With their traders' names, in the order in which they will be searched. */
    private final Map<Connection, String> connections = new LinkedHashMap<>();

    private final Map<String, Integer> heldBy = new HashMap<>();

    /** A connection as other threads see it. */
    interface Connection {
        /** When its last request was answered. It is empty during a request or a stream. */
        OptionalLong idleSinceNs();

        /** Whether its request is a submit, which is answered within seconds. */
        boolean submitting();

        /** A request that has begun meanwhile is answered first. */
        void closeWhenIdle();
    }

    synchronized void add(Connection connection, String trader) {
        connections.put(connection, trader);
        heldBy.merge(trader, 1, Integer::sum);
    }

    synchronized void remove(Connection connection) {
        String trader = connections.remove(connection);
        if (trader != null) {
            heldBy.computeIfPresent(trader, (unused, held) -> held == 1 ? null : held - 1);
        }
    }

    /**
     * Removes the longest idle of the spares that one search finds, since it is the least likely to have a request on its way.
     * In an overload none is idle, and it takes one that awaits a submit's answer.
     */
    synchronized @Nullable Connection take() {
        Connection submitting = null;
        Connection chosen = null;
        long chosenSinceNs = 0;
        for (int left = Math.min(SEARCHED_MAX, connections.size()); left > 0; left--) {
            Connection next = connections.keySet().iterator().next();
            String trader = connections.remove(next);
            connections.put(next, trader);
            if (heldBy.getOrDefault(trader, 0) <= NEEDED_BY_EACH) {
                continue;
            }
            submitting = next.submitting() ? next : submitting;
            OptionalLong sinceNs = next.idleSinceNs();
            if (sinceNs.isPresent() && (chosen == null || sinceNs.getAsLong() - chosenSinceNs < 0)) {
                chosen = next;
                chosenSinceNs = sinceNs.getAsLong();
            }
        }
        chosen = chosen == null ? submitting : chosen;
        if (chosen != null) {
            remove(chosen);
        }
        return chosen;
    }
}
