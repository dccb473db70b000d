package io.crossvenue.core.session;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Every trader's FIX sessions, as part of a ledger. */
public final class FixSessions {
    /** Past this, the trader's session that logged on longest ago is forgotten. */
    public static final int PER_TRADER_MAX = 64;

    /** Each trader's are in the order of their last logons. */
    private final Map<String, Map<FixSession.Id, FixSession>> byTrader = new TreeMap<>();

    public FixSessions(List<FixSession> sessions) {
        sessions.forEach(session -> of(session.id()).put(session.id(), session));
    }

    public List<FixSession> all() {
        return byTrader.values().stream()
                .flatMap(sessions -> sessions.values().stream())
                .toList();
    }

    public FixSession get(FixSession.Id id) {
        FixSession session = byTrader.getOrDefault(id.trader(), Map.of()).get(id);
        return session == null ? FixSession.unknown(id) : session;
    }

    /** Hands the session to a connection that is logging on. Returns whether anything changed. */
    public boolean open(FixSession.Id id, long connection, boolean reset) {
        FixSession before = get(id);
        if (before.connection() == connection) {
            return false;
        }
        Map<FixSession.Id, FixSession> sessions = of(id);
        sessions.remove(id);
        sessions.put(id, before.takenBy(connection, reset));
        if (sessions.size() > PER_TRADER_MAX) {
            sessions.remove(sessions.keySet().iterator().next());
        }
        return true;
    }

    /** Drops a save that is out of date, or from a connection that another has replaced. Returns whether any was kept. */
    public boolean save(List<FixSession> sessions) {
        boolean changed = false;
        for (FixSession session : sessions) {
            FixSession before = get(session.id());
            if (before.connection() == session.connection() && before.serial() < session.serial()) {
                of(session.id()).put(session.id(), session.sharingWith(before));
                changed = true;
            }
        }
        return changed;
    }

    private Map<FixSession.Id, FixSession> of(FixSession.Id id) {
        return byTrader.computeIfAbsent(id.trader(), trader -> new LinkedHashMap<>());
    }
}
