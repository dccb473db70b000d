package io.crossvenue.api.fix;

import io.crossvenue.core.Refusal;
import java.util.HashMap;
import java.util.Map;

/** Counts a router's FIX connections and sessions against their limits. Any thread may use it. */
final class Census {
    static final int SESSIONS_PER_TRADER_MAX = 16;

    private final Map<String, Integer> sessionsByTrader = new HashMap<>();
    private final int connectionsMax;
    private int connections;
    private int sessions;

    Census(int connectionsMax) {
        this.connectionsMax = connectionsMax;
    }

    /** Returns false, and counts nothing, if there is no room. */
    synchronized boolean addConnection() {
        boolean room = connections < connectionsMax;
        connections += room ? 1 : 0;
        return room;
    }

    synchronized void removeConnection() {
        connections--;
    }

    synchronized void addSession(String trader) {
        Refusal.require(
                sessionsByTrader.getOrDefault(trader, 0) < SESSIONS_PER_TRADER_MAX,
                "a trader may have " + SESSIONS_PER_TRADER_MAX + " sessions on one router");
        sessionsByTrader.merge(trader, 1, Integer::sum);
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
