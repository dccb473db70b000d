package io.crossvenue.core.desk;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Carries the kills, revocations and breaches of loss limits of a forked desk's other copies over to one copy. */
final class StandingStops {
    private final Desk base;
    private final List<DeskChange> changes = new ArrayList<>();
    private Desk desk;

    private StandingStops(Desk base) {
        this.base = base;
        desk = base;
    }

    /** The change also turns the desk's own switch on. */
    static DeskChange of(List<Desk> others, Desk base) {
        StandingStops stops = new StandingStops(base);
        others.forEach(other -> stops.revokeAsIn(other, trader -> true));
        if (!stops.desk.hasOperator()) {
            others.forEach(stops::admitOperatorsOf);
        }
        if (!stops.desk.hasOperator()) {
            // Each copy has shut out the other's operators, so this one's keep their keys.
            stops.changes.clear();
            stops.desk = base;
            others.forEach(other -> stops.revokeAsIn(other, trader -> !trader.operator()));
        }
        others.forEach(other -> other.traders().forEach(stops::breachAs));
        Stream.concat(
                        others.stream().flatMap(other -> Stream.concat(other.kills().stream(), moved(other, base))),
                        Stream.of(Kill.DESK))
                .distinct()
                .filter(stops.desk::knows)
                .forEach(kill -> stops.add(new DeskChange.SetKill(kill, true)));
        return new DeskChange.Together(List.copyOf(stops.changes));
    }

    /** The other copy's shard may hold some of these contracts, and be away, so that it cannot stop them itself. */
    private static Stream<Kill> moved(Desk other, Desk base) {
        return other.contracts().stream()
                .filter(theirs -> {
                    Contract own = base.contract(theirs.name());
                    return own != null && !Objects.equals(own.shard(), theirs.shard());
                })
                .map(theirs -> new Kill(Kill.Scope.CONTRACT, theirs.name()));
    }

    /** To take all of a trader's keys also takes those that only this copy had given by then. An operator's role goes likewise. */
    private void revokeAsIn(Desk other, Predicate<Trader> affected) {
        int shared = base.past().lastSharedWith(other.past());
        List<Revision> here = base.past().after(shared);
        List<Revision> there = other.past().after(shared);
        for (Trader own : base.traders()) {
            Trader theirs = other.trader(own.name());
            if (own.equals(theirs) || !affected.test(own)) {
                continue;
            }
            long clearedMicros = lastMicros(there, change -> takesAllKeys(change, own.name()));
            for (String key : own.keyHashes()) {
                if (other.revoked(key)
                        || (other.traderWithKeyHash(key) == null
                                && clearedMicros > lastMicros(here, change -> gives(change, key)))) {
                    add(new DeskChange.RevokeKey(own.name(), key));
                }
            }
            Predicate<DeskChange> setsRole =
                    change -> put(change, own.name()).findAny().isPresent();
            if (own.operator()
                    && theirs != null
                    && !theirs.operator()
                    && lastMicros(there, setsRole) >= lastMicros(here, setsRole)) {
                add(new DeskChange.PutTraders(List.of(own.with(theirs.role()).withKeyHashes(List.of()))));
            }
        }
        List<String> unknownHere = other.revokedKeys()
                .filter(key -> !desk.revoked(key) && desk.traderWithKeyHash(key) == null)
                .toList();
        if (!unknownHere.isEmpty()) {
            add(new DeskChange.PutRevokedKeys(unknownHere));
        }
    }

    /** Like a kill, it stands even if this copy has lifted it. */
    private void breachAs(Trader theirs) {
        LossCount breach = theirs.loss();
        Trader own = desk.trader(theirs.name());
        if (breach != null && breach.breachedAtMicros() != 0 && own != null && own.breachedAtMicros() == 0) {
            LossCount count = Objects.requireNonNullElse(own.loss(), LossCount.FIRST);
            add(new DeskChange.BreachLossLimit(
                    own.name(), count.breached(breach.breachedAtMicros(), breach.breachMicros())));
        }
    }

    /** Somebody must be able to pick. The other copy may have replaced the only operator's key. */
    private void admitOperatorsOf(Desk other) {
        for (Trader operator : other.traders()) {
            List<String> keys = operator.keyHashes().stream()
                    .filter(key -> !desk.revoked(key) && desk.traderWithKeyHash(key) == null)
                    .toList();
            Trader own = desk.trader(operator.name());
            if (operator.operator() && !keys.isEmpty() && (own == null || own.operator())) {
                add(new DeskChange.PutTraders(List.of((own == null ? operator : own).withKeyHashes(keys))));
            }
        }
    }

    private void add(DeskChange change) {
        changes.add(change);
        desk = desk.recalling(change, 0);
    }

    /** It is -1 if no revision has such a change. */
    private static long lastMicros(List<Revision> revisions, Predicate<DeskChange> wanted) {
        return revisions.stream()
                .filter(revision -> wanted.test(revision.change()))
                .mapToLong(Revision::atMicros)
                .max()
                .orElse(-1);
    }

    private static boolean takesAllKeys(DeskChange change, String trader) {
        return DeskChanges.each(change, DeskChange.RevokeKey.class)
                        .anyMatch(new DeskChange.RevokeKey(trader, "")::equals)
                || put(change, trader).anyMatch(row -> !row.keyHashes().isEmpty());
    }

    private static boolean gives(DeskChange change, String key) {
        return DeskChanges.keysGiven(change).anyMatch(key::equals);
    }

    private static Stream<Trader> put(DeskChange change, String trader) {
        return DeskChanges.each(change, DeskChange.PutTraders.class)
                .flatMap(put -> put.traders().stream())
                .filter(row -> row.name().equals(trader));
    }
}
