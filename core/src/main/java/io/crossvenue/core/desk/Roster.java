package io.crossvenue.core.desk;

import io.crossvenue.core.Refusal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The desk's traders, the keys that they hold, and the keys that have been revoked. Keys are known by their hashes. Immutable. */
final class Roster {
    static final Roster EMPTY = new Roster(Map.of(), Map.of(), Set.of());

    /** Stands among the revoked keys for those that an earlier release forgot, and so is copied and merged with them. */
    private static final String REVOCATION_FORGOTTEN = "??";

    private final Map<String, Trader> byName;
    private final Map<String, Trader> byKeyHash;
    private final Set<String> revokedKeys;

    private Roster(Map<String, Trader> byName, Map<String, Trader> byKeyHash, Set<String> revokedKeys) {
        this.byName = byName;
        this.byKeyHash = byKeyHash;
        this.revokedKeys = revokedKeys;
    }

    Collection<Trader> all() {
        return byName.values();
    }

    @Nullable
    Trader named(String name) {
        return byName.get(name);
    }

    @Nullable
    Trader holderOf(String keyHash) {
        return byKeyHash.get(keyHash);
    }

    boolean hasOperator() {
        return all().stream()
                .anyMatch(trader -> trader.operator() && !trader.keyHashes().isEmpty());
    }

    /** As they are stored, so with any that are valid again. */
    List<String> everRevoked() {
        return List.copyOf(revokedKeys);
    }

    boolean revoked(String keyHash) {
        return revokedKeys.contains(keyHash) && !byKeyHash.containsKey(keyHash);
    }

    boolean mayHaveRevoked(String keyHash) {
        return revokedKeys.contains(REVOCATION_FORGOTTEN) && !byKeyHash.containsKey(keyHash);
    }

    /** Changes that are not about traders or keys leave it as it is. */
    Roster after(DeskChange change) {
        if (change instanceof DeskChange.PutTraders put) {
            return with(put.traders().stream().map(this::keepingKeys).toList());
        } else if (change instanceof DeskChange.AddKey add) {
            return withKeys(
                    add.trader(),
                    keys -> Stream.concat(keys, Stream.of(add.keyHash())).distinct());
        } else if (change instanceof DeskChange.RevokeKey revoke) {
            return withKeys(
                    revoke.trader(),
                    keys -> keys.filter(key -> !revoke.keyHash().isEmpty() && !key.equals(revoke.keyHash())));
        } else if (change instanceof DeskChange.PutRevokedKeys put) {
            return revoking(put.keyHashes().stream());
        } else if (change instanceof DeskChange.SetLimits set && !set.trader().isEmpty()) {
            return with(List.of(Desk.known("trader", this::named, set.trader()).with(set.limits())));
        } else if (change instanceof DeskChange.CountLosses counts) {
            return counting(counts.rows());
        }
        return this;
    }

    /** Earlier releases kept no list of revoked keys, but their history names most keys. */
    Roster withRevocationsIn(DeskHistory history) {
        Roster named = revoking(history.after(0).stream()
                .map(Revision::change)
                .flatMap(change -> Stream.concat(
                        DeskChanges.keysGiven(change),
                        DeskChanges.each(change, DeskChange.RevokeKey.class).map(DeskChange.RevokeKey::keyHash)))
                .filter(hash -> !hash.isEmpty()));
        return history.mayOmitARevokedKey() ? named.revoking(Stream.of(REVOCATION_FORGOTTEN)) : named;
    }

    /** If the trader has broken its limit on daily loss, that counts afresh from this time. */
    Roster liftingBreachOf(String name, long atMicros) {
        Trader trader = named(name);
        return trader == null || trader.breachedAtMicros() == 0
                ? this
                : with(List.of(trader.withLoss(LossCount.from(atMicros))));
    }

    /** Several routers count, so the second to find the same thing is refused. */
    private Roster counting(List<LossCount.Step> steps) {
        List<Trader> counted = new ArrayList<>();
        for (LossCount.Step step : steps) {
            Trader trader = named(step.trader());
            if (trader != null && Objects.equals(trader.loss(), step.before())) {
                counted.add(trader.withLoss(step.after()));
            }
        }
        if (counted.isEmpty()) {
            throw new Refusal(Refusal.Kind.CONFLICT, "the losses have been counted since");
        }
        return with(counted);
    }

    /** No edit of a trader changes its count of loss. */
    private Trader keepingKeys(Trader trader) {
        Trader old = named(trader.name());
        return old == null
                ? trader
                : (trader.keyHashes().isEmpty() ? trader.withKeyHashes(old.keyHashes()) : trader).withLoss(old.loss());
    }

    private Roster withKeys(String name, UnaryOperator<Stream<String>> change) {
        Trader old = Desk.known("trader", this::named, name);
        return with(
                List.of(old.withKeyHashes(change.apply(old.keyHashes().stream()).toList())));
    }

    /** The keys that these traders no longer hold are revoked. */
    private Roster with(List<Trader> changed) {
        Map<String, Trader> traders = Desk.with(byName, changed, Trader::name);
        Map<String, Trader> holders = new HashMap<>();
        for (Trader trader : traders.values()) {
            for (String hash : trader.keyHashes()) {
                Refusal.require(holders.put(hash, trader) == null, "a key of " + trader.name() + " is already in use");
            }
        }
        return new Roster(traders, holders, revokedKeys)
                .revoking(changed.stream()
                        .flatMap(trader -> byName.getOrDefault(trader.name(), trader).keyHashes().stream()));
    }

    /** Revokes those that nobody holds. */
    private Roster revoking(Stream<String> keyHashes) {
        List<String> added =
                keyHashes.filter(hash -> !byKeyHash.containsKey(hash)).toList();
        if (added.isEmpty()) {
            return this;
        }
        Set<String> all = new LinkedHashSet<>(revokedKeys);
        all.addAll(added);
        return new Roster(byName, byKeyHash, Collections.unmodifiableSet(all));
    }
}
