package io.crossvenue.core.session;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.RefusalCode;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The highest epoch that a shard has seen of each FIX session, as part of its ledger. */
public final class SessionEpochs {
    /** Past this, the trader's session that logged on longest ago is dropped. */
    static final int PER_TRADER_MAX = 256;

    static final int CROWD = 4 * FixSessions.CROWD;

    /** No engine has this SenderCompID. Its epoch is the last one dropped, and binds every session that has none. */
    private static final String DROPPED = "";

    /** By trader, and then by SenderCompID. Copies share the inner maps, so a change replaces the trader's whole map. */
    private final Map<String, Map<String, SessionEpoch>> epochs = new TreeMap<>();

    public SessionEpochs(List<SessionEpoch> stored) {
        stored.forEach(this::put);
    }

    public SessionEpochs copy() {
        SessionEpochs copy = new SessionEpochs(List.of());
        copy.epochs.putAll(epochs);
        return copy;
    }

    public List<SessionEpoch> all() {
        return epochs.values().stream().flatMap(own -> own.values().stream()).toList();
    }

    /** The first epoch of each session's last Logon. The raises within a Logon concern only the shard that saw them. */
    public List<SessionEpoch> logons() {
        return all().stream().map(epoch -> lastLogon(epoch.session())).toList();
    }

    /** The epoch for a new Logon. The clock keeps it above those that a restore of this shard has forgotten. */
    public SessionEpoch next(FixSession.Id session, long nowMicros) {
        long last = of(session).values().stream()
                .mapToLong(SessionEpoch::logon)
                .max()
                .orElse(0);
        return new SessionEpoch(session, Math.max(last + 1, nowMicros), 0);
    }

    /** Returns whether the epoch is new. Throws a {@link Refusal} if a later one has been seen. */
    public boolean raise(SessionEpoch epoch) {
        SessionEpoch highest = highest(epoch.session());
        if (highest != null && epoch.isBefore(highest)) {
            throw takenOver();
        }
        return raiseIfLater(epoch);
    }

    /** Whether the epoch is later than any that has been seen. */
    public boolean isLater(SessionEpoch epoch) {
        SessionEpoch highest = highest(epoch.session());
        return highest == null || highest.isBefore(epoch);
    }

    /** Returns {@link #isLater}. */
    public boolean raiseIfLater(SessionEpoch epoch) {
        if (!isLater(epoch)) {
            return false;
        }
        put(epoch);
        dropSurplus(of(epoch.session()), PER_TRADER_MAX);
        return true;
    }

    /** As {@link FixSessions#makeRoom}. */
    public boolean makeRoom(String trader) {
        Map<String, SessionEpoch> own = epochs.getOrDefault(trader, Map.of());
        return own.size() > FixSessions.PER_TRADER_IN_A_CROWD
                && epochs.values().stream().mapToInt(Map::size).sum() > CROWD
                && dropSurplus(own, FixSessions.PER_TRADER_IN_A_CROWD);
    }

    /** Whether a later Logon of the session has been seen. */
    public boolean isTakenOver(SessionEpoch epoch) {
        return epoch.logon() < lastLogon(epoch.session()).logon();
    }

    public static Refusal takenOver() {
        return new Refusal(RefusalCode.SUPERSEDED, "another Logon has taken over this SenderCompID");
    }

    /** The first epoch of the last Logon that binds this session. It is that of Logon 0 if there has been none. */
    public SessionEpoch lastLogon(FixSession.Id session) {
        SessionEpoch highest = highest(session);
        return new SessionEpoch(session, highest == null ? 0 : highest.logon(), 0);
    }

    /** The connections of those sessions whose traders have more than one SenderCompID. Only shard 0 hears of them all. */
    public List<Long> notAlone(List<FixSession> sessions) {
        return sessions.stream()
                .filter(session -> of(session.id()).size() > 1)
                .map(FixSession::connection)
                .toList();
    }

    private @Nullable SessionEpoch highest(FixSession.Id session) {
        Map<String, SessionEpoch> own = of(session);
        return own.getOrDefault(session.senderCompId(), own.get(DROPPED));
    }

    private boolean dropSurplus(Map<String, SessionEpoch> own, int most) {
        if (own.size() <= most) {
            return false;
        }
        List<SessionEpoch> kept = own.values().stream()
                .filter(epoch -> !epoch.session().senderCompId().equals(DROPPED))
                .sorted(Comparator.comparingLong(SessionEpoch::logon))
                .toList();
        if (kept.size() > most) {
            SessionEpoch oldest = kept.get(0);
            changeable(oldest.session()).remove(oldest.session().senderCompId());
            put(new SessionEpoch(
                    new FixSession.Id(oldest.session().trader(), DROPPED), oldest.logon(), oldest.raises()));
        }
        return kept.size() > most;
    }

    private Map<String, SessionEpoch> of(FixSession.Id session) {
        return epochs.getOrDefault(session.trader(), Map.of());
    }

    private void put(SessionEpoch epoch) {
        changeable(epoch.session()).put(epoch.session().senderCompId(), epoch);
    }

    private Map<String, SessionEpoch> changeable(FixSession.Id session) {
        return epochs.compute(session.trader(), (trader, old) -> new TreeMap<>(old == null ? Map.of() : old));
    }
}
