package io.crossvenue.router.front;

import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.Shards;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.router.call.Call;
import io.crossvenue.router.call.Notice;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;

/** Finds the shard for a request that names a contract. */
record ContractRouting(ShardClients clients, DeskView view, DeskCalls deskCalls) {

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
     * For a request that must not take a lost order for one that never was. A restore can forget a contract, and it may then be
     * listed again on another shard, so each shard that has lost orders is asked first.
     */
    <T> CompletableFuture<T> unlessForgotten(OrderKey key, IntFunction<CompletableFuture<T>> request) {
        if (!clients.anyForgotOrders()) {
            return about(key.contract(), request);
        }
        return about(key.contract(), shard -> {
            Contract contract = view.desk().contract(key.contract());
            List<CompletableFuture<Notice>> checks = clients.placed().stream()
                    .filter(other -> contract == null || contract.shard() != null)
                    .filter(other -> other.links.forgotOrders()
                            && !other.equals(clients.placed().get(shard)))
                    .map(other -> other.calls.call(
                            key.trader(), new Call.CheckNotForgotten(key), Function.<Notice>identity()))
                    .toList();
            return checks.isEmpty()
                    ? request.apply(shard)
                    : Futures.then(Futures.all(checks), clear -> request.apply(shard));
        });
    }
}
