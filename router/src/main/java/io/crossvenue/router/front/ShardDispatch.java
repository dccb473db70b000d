package io.crossvenue.router.front;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.Refusal.Kind;
import io.crossvenue.core.order.OrderIds;
import io.crossvenue.replication.peer.Peers;
import io.crossvenue.router.call.Call;
import io.crossvenue.router.call.Notice;
import io.crossvenue.router.call.Timing;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Passes one front's calls and reads to their shards, once the front knows its cluster and its traders' keys. */
final class ShardDispatch {
    private final ShardClients shards;
    private final DeskView view;
    private String cluster = "";

    ShardDispatch(ShardClients shards, DeskView view) {
        this.shards = shards;
        this.view = view;
    }

    void link(String identity, Peers peers, ClusterFront.OwnReplicas own) {
        cluster = identity;
        shards.link(shard -> shard.link(peers, own));
    }

    /** Call it before the request waits for anything. */
    KeyCheck keyOf(String name) {
        return KeyCheck.in(view.desk(), name);
    }

    /** Of the open shards. */
    int count() {
        return shards.open().size();
    }

    /** With those that are being added. */
    int placed() {
        return shards.placed().size();
    }

    int shardOf(String contract) {
        return view.shards().of(contract);
    }

    List<Integer> numbers() {
        return IntStream.range(0, count()).boxed().toList();
    }

    int shardOfOrder(String orderId) {
        return OrderIds.shardOfOrder(cluster, orderId);
    }

    /**
     * Gathers an answer from each open shard, and from those that the answers show to have opened.
     *
     * @param least how many to ask even if fewer are known to be open
     */
    <T> CompletableFuture<List<T>> everyShard(int least, IntFunction<CompletableFuture<T>> ask) {
        return gather(List.of(), Math.max(least, count()), ask);
    }

    private <T> CompletableFuture<List<T>> gather(List<T> heard, int end, IntFunction<CompletableFuture<T>> ask) {
        return Futures.then(
                Futures.all(IntStream.range(heard.size(), end).mapToObj(ask).toList()), more -> {
                    List<T> all = Stream.concat(heard.stream(), more.stream()).toList();
                    return count() > end ? gather(all, count(), ask) : CompletableFuture.completedFuture(all);
                });
    }

    CompletableFuture<Front.Accepted> one(int shard, KeyCheck by, Call call, Timing timing) {
        return on(shard, by, client -> client.change(by.name(), call, timing));
    }

    <T extends Notice> CompletableFuture<T> call(int shard, KeyCheck by, Call call, Class<T> answer) {
        return call(shard, by, call, Timing.NONE, answer);
    }

    <T extends Notice> CompletableFuture<T> call(int shard, KeyCheck by, Call call, Timing timing, Class<T> answer) {
        return on(shard, by, client -> client.calls.call(by.name(), call, timing, answer::cast));
    }

    <N extends Notice> CompletableFuture<List<N>> callEveryShard(Call call, Class<N> answer) {
        return everyShard(0, shard -> call(shard, KeyCheck.NONE, call, answer));
    }

    <T> CompletableFuture<T> read(int shard, KeyCheck by, Call query, long version, Function<Notice, T> result) {
        return on(shard, by, client -> client.reads.read(by.name(), query, version, result));
    }

    <N extends Notice> CompletableFuture<List<N>> readEveryShard(Call query, Class<N> answer) {
        return everyShard(0, shard -> read(shard, KeyCheck.NONE, query, ShardReads.CONFIRMED, answer::cast));
    }

    <T> CompletableFuture<T> on(int shard, KeyCheck by, Function<ShardClient, CompletableFuture<T>> request) {
        if (cluster.isEmpty()) {
            return CompletableFuture.failedFuture(
                    new Refusal(Kind.UNAVAILABLE, "this router is still recovering from its peers"));
        } else if (shard >= placed() && shards.open().get(0).reopening()) {
            return CompletableFuture.failedFuture(new Refusal(
                    Kind.UNAVAILABLE,
                    "after a restart, the cluster calls no order unknown until every venue has listed its children"));
        } else if (shard < 0) {
            return unknownOrder();
        } else if (shard >= placed()) {
            // This router may have missed the shard's opening. Shard 0's answer comes with its desk, which tells.
            return Futures.then(
                    call(0, KeyCheck.NONE, new Call.ShowDesk(), Notice.DeskAt.class),
                    heard -> shard < placed() ? on(shard, by, request) : unknownOrder());
        } else if (!by.holdsIn(view.desk())) {
            return CompletableFuture.failedFuture(KeyCheck.lapsed());
        } else if (!view.knowsKeys() && view.desk().trader(by.name()) != null) {
            return CompletableFuture.failedFuture(DeskCalls.cannotTell(view.doubt()));
        }
        return request.apply(shards.placed().get(shard));
    }

    private static <T> CompletableFuture<T> unknownOrder() {
        return CompletableFuture.failedFuture(new Refusal(Kind.NOT_FOUND, "unknown order"));
    }
}
