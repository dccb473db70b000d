package io.crossvenue.router.front;

import static io.crossvenue.router.front.Futures.map;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.order.OrderFilter;
import io.crossvenue.core.order.RemovedTrades;
import io.crossvenue.core.session.StreamPosition;
import io.crossvenue.router.call.Call;
import io.crossvenue.router.call.Notice;
import io.crossvenue.router.front.Front.Page;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Reads each shard's part of a page of orders, from a cursor that has a position for every shard. */
final class OrderPaging {
    private static final int PAGE_MAX = 1_000;

    private final ShardDispatch dispatch;

    OrderPaging(ShardDispatch dispatch) {
        this.dispatch = dispatch;
    }

    CompletableFuture<Page> page(Cursor from, long start, int limit, Function<Long, Call> call, Pages.Join join) {
        try {
            Refusal.require(limit >= 1 && limit <= PAGE_MAX, "limit must be from 1 to " + PAGE_MAX);
            List<Long> positions = positions(from, start);
            List<CompletableFuture<Notice.Many>> parts = IntStream.range(0, dispatch.count())
                    .mapToObj(shard -> orders(shard, call.apply(positions.get(shard))))
                    .toList();
            return map(Futures.all(parts), all -> {
                Page page =
                        join.of(positions, all.stream().map(Notice.Many::orders).toList(), limit);
                return new Page(
                        page.orders(),
                        page.next(),
                        all.stream().map(Notice.Many::removed).reduce(RemovedTrades.NONE, RemovedTrades::and));
            });
        } catch (Refusal refusal) {
            return CompletableFuture.failedFuture(refusal);
        }
    }

    CompletableFuture<Page> find(String by, OrderFilter filter, Cursor from, int limit) {
        try {
            List<Long> positions = positions(from, Long.MAX_VALUE);
            List<CompletableFuture<Notice.Matches>> parts = dispatch.numbers().stream()
                    .map(shard -> dispatch.read(
                            shard,
                            by,
                            new Call.Find(filter, positions.get(shard), limit),
                            ShardReads.CONFIRMED,
                            Notice.Matches.class::cast))
                    .toList();
            return map(Futures.all(parts), all -> Pages.matches(all, limit));
        } catch (Refusal refusal) {
            return CompletableFuture.failedFuture(refusal);
        }
    }

    List<Long> positions(Cursor from, long start) {
        Refusal.require(
                from.positions().isEmpty()
                        || (from.positions().size() == dispatch.count()
                                && from.positions().stream()
                                        .allMatch(each -> each >= 0 || start == StreamPosition.FROM_NOW)),
                "cursor is not one that this cluster gave out");
        return from.positions().isEmpty() ? Collections.nCopies(dispatch.count(), start) : from.positions();
    }

    private CompletableFuture<Notice.Many> orders(int shard, Call call) {
        String by = call instanceof Call.Newest list ? list.owner() : "";
        return dispatch.read(shard, by, call, ShardReads.CONFIRMED, Notice.Many.class::cast);
    }
}
