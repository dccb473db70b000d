package io.crossvenue.core.session;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Every trader's FIX sessions, as part of a ledger. */
public final class FixSessions {
    /** Past this, the trader's session that logged on longest ago is dropped. */
    public static final int PER_TRADER_MAX = 64;

    /** While all traders together have more sessions than this, only those that have few can come to have more. */
    static final int CROWD = 5_000;

    static final int PER_TRADER_IN_A_CROWD = 8;

    /** No engine has this SenderCompID. Its session's cursor covers those of all that were dropped. */
    private static final String DROPPED = "";

    /** Each trader's are in the order of their last logons. Copies share them, so a change replaces the trader's whole map. */
    private final Map<String, Map<FixSession.Id, FixSession>> byTrader = new TreeMap<>();

    public FixSessions(List<FixSession> sessions) {
        sessions.forEach(session -> changeable(session.id()).put(session.id(), session));
    }

    public FixSessions copy() {
        FixSessions copy = new FixSessions(List.of());
        copy.byTrader.putAll(byTrader);
        return copy;
    }

    public List<FixSession> all() {
        return byTrader.values().stream()
                .flatMap(sessions -> sessions.values().stream())
                .toList();
    }

    public FixSession get(FixSession.Id id) {
        Map<FixSession.Id, FixSession> sessions = byTrader.getOrDefault(id.trader(), Map.of());
        FixSession session = sessions.get(id);
        if (session != null) {
            return session;
        }
        FixSession dropped = sessions.get(new FixSession.Id(id.trader(), DROPPED));
        return FixSession.unknown(
                id, dropped == null ? List.of() : dropped.confirmed().cursor());
    }

    /**
     * Hands the session to a connection that is logging on. Returns whether anything changed.
     *
     * @param coversDropped false in the logs of releases up to 0.3.0, which kept nothing of a dropped session
     */
    public boolean open(FixSession.Id id, long connection, boolean reset, boolean coversDropped) {
        FixSession before = get(id);
        if (before.connection() == connection) {
            return false;
        }
        Map<FixSession.Id, FixSession> sessions = changeable(id);
        sessions.remove(id);
        sessions.put(id, before.takenBy(connection, reset));
        dropSurplus(id.trader(), PER_TRADER_MAX, coversDropped);
        return true;
    }

    /** In a crowd, drops the oldest of a trader that has many. Returns whether it did. */
    public boolean makeRoom(String trader) {
        return byTrader.getOrDefault(trader, Map.of()).size() > PER_TRADER_IN_A_CROWD
                && byTrader.values().stream().mapToInt(Map::size).sum() > CROWD
                && dropSurplus(trader, PER_TRADER_IN_A_CROWD, true);
    }

    private boolean dropSurplus(String trader, int most, boolean coversDropped) {
        Map<FixSession.Id, FixSession> sessions = byTrader.getOrDefault(trader, Map.of());
        FixSession.Id dropped = new FixSession.Id(trader, DROPPED);
        boolean surplus = sessions.size() > most + (sessions.containsKey(dropped) ? 1 : 0);
        if (surplus) {
            FixSession oldest = sessions.values().stream()
                    .filter(session -> !session.id().equals(dropped))
                    .findFirst()
                    .orElseThrow();
            sessions = changeable(dropped);
            sessions.remove(oldest.id());
            if (coversDropped) {
                sessions.put(
                        dropped,
                        FixSession.unknown(
                                dropped,
                                covering(
                                        get(dropped).confirmed().cursor(),
                                        oldest.confirmed().cursor())));
            }
        }
        return surplus;
    }

    /** The connections of these saves whose sessions another connection has now. A session that was dropped has none. */
    public static List<Long> takenOver(List<FixSession> saves, Function<FixSession.Id, FixSession> current) {
        return saves.stream()
                .filter(save -> {
                    long holder = current.apply(save.id()).connection();
                    return holder != 0 && holder != save.connection();
                })
                .map(FixSession::connection)
                .toList();
    }

    /** An empty cursor is that of a session that was told nothing. */
    private static List<Long> covering(List<Long> one, List<Long> other) {
        List<Long> left = one.isEmpty() ? other : one;
        List<Long> right = other.isEmpty() ? one : other;
        return IntStream.range(0, left.size())
                .mapToObj(shard -> StreamPosition.covering(left.get(shard), right.get(shard)))
                .toList();
    }

    /** Drops a save that is out of date, or from a connection that another has replaced. Returns whether any was kept. */
    public boolean save(List<FixSession> sessions) {
        boolean changed = false;
        for (FixSession session : sessions) {
            FixSession before = get(session.id());
            if (before.connection() == session.connection() && before.serial() < session.serial()) {
                changeable(session.id()).put(session.id(), session.sharingWith(before));
                changed = true;
            }
        }
        return changed;
    }

    private Map<FixSession.Id, FixSession> changeable(FixSession.Id id) {
        return byTrader.compute(id.trader(), (trader, old) -> new LinkedHashMap<>(old == null ? Map.of() : old));
    }
}
