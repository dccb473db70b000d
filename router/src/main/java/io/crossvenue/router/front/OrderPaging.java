package io.crossvenue.router.front;

import static io.crossvenue.router.front.Futures.map;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.order.OrderFilter;
import io.crossvenue.core.order.RemovedTrades;
import io.crossvenue.core.session.StreamPosition;
import io.crossvenue.router.call.Call;
import io.crossvenue.router.call.Notice;
import io.crossvenue.router.front.Front.Page;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Reads each shard's part of a page of orders, from a cursor that has a position for every shard. */
final class OrderPaging {
    private static final int PAGE_MAX = 1_000;

    private final ShardDispatch dispatch;
    private final int foundingShards;
    private final int maxShards;

    OrderPaging(ShardDispatch dispatch, int maxShards) {
        this.dispatch = dispatch;
        this.maxShards = maxShards;
        foundingShards = dispatch.count();
    }

    CompletableFuture<Page> page(
            KeyCheck by, Cursor from, long start, int limit, Function<Long, Call> call, Pages.Join join) {
        try {
            Refusal.require(limit >= 1 && limit <= PAGE_MAX, "limit must be from 1 to " + PAGE_MAX);
            check(from, start);
            CompletableFuture<List<Notice.Many>> parts = dispatch.everyShard(
                    from.positions().size(), shard -> orders(shard, by, call.apply(at(from, start, shard))));
            return map(parts, all -> {
                Page page = join.of(
                        IntStream.range(0, all.size())
                                .mapToObj(shard -> at(from, start, shard))
                                .toList(),
                        all.stream().map(Notice.Many::orders).toList(),
                        limit);
                return new Page(
                        page.orders(),
                        page.next(),
                        all.stream().map(Notice.Many::removed).reduce(RemovedTrades.NONE, RemovedTrades::and));
            });
        } catch (Refusal refusal) {
            return CompletableFuture.failedFuture(refusal);
        }
    }

    CompletableFuture<Page> find(KeyCheck by, OrderFilter filter, Cursor from, int limit) {
        try {
            check(from, Long.MAX_VALUE);
            CompletableFuture<List<Notice.Matches>> parts = dispatch.everyShard(
                    from.positions().size(),
                    shard -> read(
                            shard,
                            by,
                            new Call.Find(filter, at(from, Long.MAX_VALUE, shard), limit),
                            Notice.Matches.class));
            return map(parts, all -> Pages.matches(all, limit));
        } catch (Refusal refusal) {
            return CompletableFuture.failedFuture(refusal);
        }
    }

    /** A cursor may be from before a shard was added, from a router that heard of one sooner, or from before a restore forgot one. */
    void check(Cursor from, long start) {
        int shards = from.positions().size();
        Refusal.require(
                from.positions().isEmpty()
                        || (shards >= foundingShards
                                && shards <= Math.max(maxShards, dispatch.placed())
                                && from.positions().stream()
                                        .allMatch(each -> each >= 0 || start == StreamPosition.FROM_NOW)),
                "cursor is not one that this cluster gave out");
    }

    /** A shard that the cursor lacks had no order when the cursor was given, so its position was 0. */
    private static long at(Cursor from, long start, int shard) {
        return from.positions().isEmpty()
                ? start
                : shard < from.positions().size() ? from.positions().get(shard) : 0;
    }

    private CompletableFuture<Notice.Many> orders(int shard, KeyCheck by, Call call) {
        return read(shard, by, call, Notice.Many.class);
    }

    private <T extends Notice> CompletableFuture<T> read(int shard, KeyCheck by, Call call, Class<T> answer) {
        return Futures.orElse(
                dispatch.read(shard, by, call, ShardReads.CONFIRMED, answer::cast),
                refusal -> CompletableFuture.failedFuture(
                        refusal.kind() == Refusal.Kind.NOT_FOUND && shard >= dispatch.placed()
                                ? new Refusal(
                                        RefusalCode.CURSOR_TOO_OLD,
                                        "this cursor is from before a restore that forgot shard " + shard
                                                + ", or another cluster's; start again with an empty one, and reconcile")
                                : refusal));
    }
}
