package io.crossvenue.router.front;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.Refusal.Kind;
import io.crossvenue.core.order.OrderIds;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.replication.peer.Peers;
import io.crossvenue.router.call.Call;
import io.crossvenue.router.call.Notice;
import io.crossvenue.router.call.Timing;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Passes one front's calls and reads to their shards, once the front knows its cluster and its traders' keys. */
final class ShardDispatch {
    private final List<ShardClient> shards;
    private final DeskView view;
    private String cluster = "";

    ShardDispatch(List<ShardClient> shards, DeskView view) {
        this.shards = shards;
        this.view = view;
    }

    void link(String identity, Peers peers, ClusterFront.OwnReplicas own) {
        cluster = identity;
        shards.forEach(shard -> shard.link(peers, own));
    }

    int count() {
        return shards.size();
    }

    int shardOf(String contract) {
        return OrderIds.shardOfContract(contract, shards.size());
    }

    List<Integer> numbers() {
        return IntStream.range(0, shards.size()).boxed().toList();
    }

    int shardOf(OrderRef order) {
        return order instanceof OrderRef.ByKey byKey
                ? shardOf(byKey.key().contract())
                : OrderIds.shardOfOrder(cluster, ((OrderRef.ById) order).orderId());
    }

    CompletableFuture<Front.Accepted> one(int shard, String by, Call call, Timing timing) {
        return on(shard, by, client -> client.change(by, call, timing));
    }

    <T extends Notice> CompletableFuture<T> call(int shard, String by, Call call, Class<T> answer) {
        return call(shard, by, call, Timing.NONE, answer);
    }

    <T extends Notice> CompletableFuture<T> call(int shard, String by, Call call, Timing timing, Class<T> answer) {
        return on(shard, by, client -> client.calls.call(by, call, timing, answer::cast));
    }

    <N extends Notice> CompletableFuture<List<N>> callEveryShard(Call call, Class<N> answer) {
        return Futures.all(
                numbers().stream().map(shard -> call(shard, "", call, answer)).toList());
    }

    <T> CompletableFuture<T> read(int shard, String by, Call query, long version, Function<Notice, T> result) {
        return on(shard, by, client -> client.reads.read(by, query, version, result));
    }

    <N extends Notice> CompletableFuture<List<N>> readEveryShard(Call query, Class<N> answer) {
        return Futures.all(numbers().stream()
                .map(shard -> read(shard, "", query, ShardReads.CONFIRMED, answer::cast))
                .toList());
    }

    <T> CompletableFuture<T> on(int shard, String by, Function<ShardClient, CompletableFuture<T>> request) {
        if (cluster.isEmpty()) {
            return CompletableFuture.failedFuture(
                    new Refusal(Kind.UNAVAILABLE, "this router is still recovering from its peers"));
        } else if (shard < 0 || shard >= shards.size()) {
            return CompletableFuture.failedFuture(new Refusal(Kind.NOT_FOUND, "unknown order"));
        } else if (!view.knowsKeys() && view.desk().trader(by) != null) {
            return CompletableFuture.failedFuture(DeskCalls.cannotTell(view.doubt()));
        }
        return request.apply(shards.get(shard));
    }
}
