package io.crossvenue.api.fix;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.Trader;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/** Counts a router's FIX connections and sessions against their limits. Any thread may use it. */
final class ConnectionCounts {
    static final int SESSIONS_PER_TRADER_MAX = 16;

    /** As many as keep a checkpoint of their own. */
    private static final int SESSIONS_PER_BROKER_MAX = 64;
    /** Evicted connections that their loops have yet to close. */
    private static final int CLOSING_MAX = 16;

    private final Map<String, Integer> sessionsByTrader = new HashMap<>();
    /** Oldest first. */
    private final Set<Runnable> anonymous = new LinkedHashSet<>();

    private final int connectionsMax;
    private int connections;
    private int sessions;

    ConnectionCounts(int connectionsMax) {
        this.connectionsMax = connectionsMax;
    }

    /**
     * Returns false, and counts nothing, if there is no room. To make room it closes the oldest connection that has shown no
     * key, so silent ones cannot keep a trader out.
     *
     * @param evict closes this connection, and names it in later calls
     */
    synchronized boolean addConnection(Runnable evict) {
        if (connections >= connectionsMax) {
            if (anonymous.isEmpty() || connections >= connectionsMax + CLOSING_MAX) {
                return false;
            }
            Runnable oldest = anonymous.iterator().next();
            anonymous.remove(oldest);
            oldest.run();
        }
        anonymous.add(evict);
        connections++;
        return true;
    }

    synchronized void removeConnection(Runnable evict) {
        anonymous.remove(evict);
        connections--;
    }

    synchronized void addSession(Trader trader, Runnable evict) {
        int most = trader.broker() ? SESSIONS_PER_BROKER_MAX : SESSIONS_PER_TRADER_MAX;
        Refusal.require(
                sessionsByTrader.getOrDefault(trader.name(), 0) < most,
                "a trader may have " + most + " sessions on one router");
        sessionsByTrader.merge(trader.name(), 1, Integer::sum);
        anonymous.remove(evict);
        sessions++;
    }

    synchronized void removeSession(String trader) {
        sessionsByTrader.computeIfPresent(trader, (name, count) -> count == 1 ? null : count - 1);
        sessions--;
    }

    synchronized int sessions() {
        return sessions;
    }
}
