package io.crossvenue.router.front;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.Shards;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.core.order.Terms;
import io.crossvenue.router.call.Call;
import io.crossvenue.router.call.Notice;
import io.crossvenue.router.call.Timing;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds the shard for a request that names a contract. */
record ContractRouting(ShardClients clients, DeskView view, DeskCalls deskCalls, ShardDispatch dispatch) {

    /** A name that this front's desk lacks may just have been listed on any shard, and another would call its orders unknown. */
    <T> CompletableFuture<T> about(String contract, IntFunction<CompletableFuture<T>> request) {
        int shard = clients.placed().size() == 1 ? 0 : view.shards().find(contract);
        if (shard != Shards.UNKNOWN) {
            return request.apply(shard);
        }
        return Futures.then(
                clients.open().get(0).links.hearsLeader() ? deskCalls.confirmNewest() : deskCalls.confirm(),
                desk -> request.apply(view.shards().of(contract)));
    }

    /**
     * For a request that enters the order if it is new, or with no terms rules it out. A restore or a pick can undo a listing, and the contract may then be
     * listed on another shard, so each shard that may have had it is asked first.
     */
    <T> CompletableFuture<T> entering(
            KeyCheck by,
            OrderKey key,
            @Nullable Terms terms,
            Timing timing,
            IntFunction<CompletableFuture<T>> request) {
        int known = view.shards().find(key.contract());
        if (known != Shards.UNKNOWN && !anyToAsk(key.contract(), known)) {
            return request.apply(known);
        }
        return about(key.contract(), shard -> {
            CompletableFuture<?> safe = Futures.orElse(
                    askOthers(shard, by, key, terms, timing),
                    refusal -> Futures.orElse(
                            // A repeat of an order that its present shard has is safe, whatever the others say.
                            dispatch.read(
                                    shard,
                                    by,
                                    new Call.Get(key.trader(), new OrderRef.ByKey(key)),
                                    ShardReads.CONFIRMED,
                                    List::of),
                            unknown -> CompletableFuture.failedFuture(refusal)));
            return Futures.then(safe, clear -> request.apply(shard));
        });
    }

    /** For a request about an order that should exist. It is called unknown only once no other shard may have had it. */
    <T> CompletableFuture<T> finding(KeyCheck by, OrderKey key, IntFunction<CompletableFuture<T>> request) {
        return about(
                key.contract(),
                shard -> !anyToAsk(key.contract(), shard)
                        ? request.apply(shard)
                        : Futures.orElse(
                                request.apply(shard),
                                refusal -> refusal.kind() != Refusal.Kind.NOT_FOUND
                                        ? CompletableFuture.failedFuture(refusal)
                                        : Futures.then(
                                                neverHad(shard, by, key),
                                                none -> CompletableFuture.failedFuture(refusal))));
    }

    /** Fails unless it is known that no shard but this one has had the order. */
    CompletableFuture<?> neverHad(int shard, KeyCheck by, OrderKey key) {
        return askOthers(shard, by, key, null, Timing.NONE);
    }

    private CompletableFuture<List<Notice>> askOthers(
            int shard, KeyCheck by, OrderKey key, @Nullable Terms terms, Timing timing) {
        Call check = new Call.CheckNeverHad(key, terms);
        return Futures.all(IntStream.range(0, clients.founded())
                .filter(other -> mustAsk(other, key.contract(), shard))
                .mapToObj(other -> Futures.orElse(
                        dispatch.call(other, by, check, timing, Notice.class),
                        refusal -> CompletableFuture.failedFuture(naming(other, key.contract(), refusal))))
                .toList());
    }

    private static Refusal naming(int shard, String contract, Refusal refusal) {
        return refusal.kind() != Refusal.Kind.UNAVAILABLE
                ? refusal
                : new Refusal(
                        Refusal.Kind.UNAVAILABLE,
                        "this router cannot tell whether " + contract
                                + " had this order on another shard before a restore,"
                                + " until shard " + shard + " answers; see 'crossvenue admin health'. That shard: "
                                + refusal.getMessage());
    }

    private boolean anyToAsk(String contract, int shard) {
        for (int other = 0; other < clients.founded(); other++) {
            if (mustAsk(other, contract, shard)) {
                return true;
            }
        }
        return false;
    }

    /** A contract that names no shard was never anywhere else, unless the desk doubts that. Of any other, a shard's silence proves nothing. */
    private boolean mustAsk(int other, String name, int shard) {
        Desk desk = view.desk();
        Desk clearAt = clients.placed().get(other).links.clearAt();
        if (other == shard || clearAt.version().equals(desk.version())) {
            return false;
        }
        Contract contract = desk.contract(name);
        return (contract == null || contract.shard() != null || desk.hashesInDoubt())
                && new Shards(view.shards().founding(), clearAt).find(name) != shard;
    }
}
