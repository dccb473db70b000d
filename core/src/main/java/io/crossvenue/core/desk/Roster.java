package io.crossvenue.core.desk;

import io.crossvenue.core.Refusal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The desk's traders, the keys that they hold, and the keys that have been revoked. Keys are known by their hashes. Immutable. */
final class Roster {
    static final Roster EMPTY = new Roster(new OrderedRows<>(), new SortedRows<>(), new OrderedRows<>(), 0);

    /** Stands among the revoked keys for those that an earlier release forgot, and so is copied and merged with them. */
    private static final String REVOCATION_FORGOTTEN = "??";

    final OrderedRows<Trader> byName;

    private final SortedRows<Trader> byKeyHash;
    private final OrderedRows<String> revokedKeys;
    private final int operatorsWithKeys;

    private Roster(
            OrderedRows<Trader> byName,
            SortedRows<Trader> byKeyHash,
            OrderedRows<String> revokedKeys,
            int operatorsWithKeys) {
        this.byName = byName;
        this.byKeyHash = byKeyHash;
        this.revokedKeys = revokedKeys;
        this.operatorsWithKeys = operatorsWithKeys;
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
        return operatorsWithKeys > 0;
    }

    /** As they are stored, so with any that are valid again. */
    List<String> everRevoked() {
        return List.copyOf(revokedKeys.values());
    }

    boolean revoked(String keyHash) {
        return revokedKeys.get(keyHash) != null && holderOf(keyHash) == null;
    }

    boolean mayHaveRevoked(String keyHash) {
        return revokedKeys.get(REVOCATION_FORGOTTEN) != null && holderOf(keyHash) == null;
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
        } else if (change instanceof DeskChange.BreachLossLimit breach) {
            Trader trader = Desk.known("trader", this::named, breach.trader());
            return trader.canBreach(breach.count()) ? with(List.of(trader.withLoss(breach.count()))) : this;
        } else if (change instanceof DeskChange.BreachLossLimits all) {
            return with(all.rows().stream()
                    .flatMap(breach -> Stream.ofNullable(named(breach.trader()))
                            .filter(trader -> trader.canBreach(breach.count()))
                            .map(trader -> trader.withLoss(breach.count())))
                    .toList());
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
                : with(List.of(trader.withLoss(LossCount.lifted(atMicros))));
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
        Collection<Trader> latest = Desk.with(Map.of(), changed, Trader::name).values();
        List<Trader> replaced = latest.stream()
                .map(trader -> named(trader.name()))
                .filter(Objects::nonNull)
                .toList();
        Map<String, @Nullable Trader> holders = new HashMap<>();
        replaced.forEach(old -> old.keyHashes().forEach(hash -> holders.put(hash, null)));
        for (Trader trader : latest) {
            for (String hash : trader.keyHashes()) {
                Trader holder = holders.containsKey(hash) ? holders.get(hash) : holderOf(hash);
                Refusal.require(holder == null, "a key of " + trader.name() + " is already in use");
                holders.put(hash, trader);
            }
        }
        int operators = operatorsWithKeys - operatorsWithKeysIn(replaced) + operatorsWithKeysIn(latest);
        return new Roster(byName.with(changed, Trader::name), byKeyHash.with(holders), revokedKeys, operators)
                .revoking(changed.stream()
                        .flatMap(trader ->
                                Objects.requireNonNullElse(named(trader.name()), trader).keyHashes().stream()));
    }

    private static int operatorsWithKeysIn(Collection<Trader> traders) {
        return (int) traders.stream()
                .filter(trader -> trader.operator() && !trader.keyHashes().isEmpty())
                .count();
    }

    /** Revokes those that nobody holds. */
    private Roster revoking(Stream<String> keyHashes) {
        List<String> added = keyHashes.filter(hash -> holderOf(hash) == null).toList();
        return new Roster(byName, byKeyHash, revokedKeys.with(added, hash -> hash), operatorsWithKeys);
    }
}
