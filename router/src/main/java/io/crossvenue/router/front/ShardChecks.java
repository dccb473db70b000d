package io.crossvenue.router.front;

import io.crossvenue.core.desk.Adjustment;
import io.crossvenue.core.desk.DeskChanges;
import io.crossvenue.core.desk.DeskVersion;
import io.crossvenue.core.history.LostFills;
import io.crossvenue.core.order.OrderIds;
import io.crossvenue.router.call.Call;
import io.crossvenue.router.call.Notice;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Asks the shards whether a change to the desk, or a report, may go ahead. */
final class ShardChecks {
    private final ShardDispatch dispatch;
    private final DeskCalls deskCalls;

    ShardChecks(ShardDispatch dispatch, DeskCalls deskCalls) {
        this.dispatch = dispatch;
        this.deskCalls = deskCalls;
    }

    CompletableFuture<?> checkHeard(String owner, long beforeMicros) {
        return dispatch.callEveryShard(new Call.CheckHeard(owner, beforeMicros), Notice.Saved.class);
    }

    CompletableFuture<?> checkLostFills(LostFills fills) {
        int shard = dispatch.shardOfOrder(OrderIds.parentOf(fills.childId()));
        return dispatch.call(shard, KeyCheck.NONE, new Call.CheckLostFills(fills), Notice.Saved.class);
    }

    /** Shard 0 dates adjustments and results, so the others close only once they have its desk. */
    CompletableFuture<?> closeSpan(long toMicros) {
        Call close = new Call.CloseSpan(toMicros);
        return dispatch.call(0, KeyCheck.NONE, close, Notice.DeskAt.class)
                .thenCompose(first -> Futures.all(IntStream.range(1, dispatch.count())
                        .mapToObj(shard -> dispatch.call(
                                        shard, KeyCheck.NONE, new Call.AwaitDesk(first.version()), Notice.DeskAt.class)
                                .thenCompose(
                                        current -> dispatch.call(shard, KeyCheck.NONE, close, Notice.DeskAt.class)))
                        .toList()))
                .thenCompose(all -> deskCalls.confirm());
    }

    /** The first round holds nobody back, so a change that is refused does not stop a trader on the other shards. */
    CompletableFuture<?> checkRoles(List<String> traders) {
        CompletableFuture<?> checked = CompletableFuture.completedFuture(traders);
        for (boolean holds : List.of(false, true)) {
            for (int from = 0; from < traders.size(); from += DeskChanges.SLICE_ROWS) {
                Call slice = new Call.CheckRoles(
                        List.copyOf(traders.subList(from, Math.min(from + DeskChanges.SLICE_ROWS, traders.size()))),
                        holds);
                checked = checked.thenCompose(earlier -> dispatch.callEveryShard(slice, Notice.DeskAt.class));
            }
        }
        return checked;
    }

    CompletableFuture<?> checkAdjustment(DeskVersion basis, Adjustment adjustment) {
        int shard = dispatch.shardOf(adjustment.contract());
        return dispatch.call(shard, KeyCheck.NONE, new Call.AwaitDesk(basis), Notice.DeskAt.class)
                .thenCompose(current ->
                        dispatch.call(shard, KeyCheck.NONE, new Call.CheckAdjustment(adjustment), Notice.DeskAt.class));
    }

    CompletableFuture<?> checkRetirement(String contract) {
        return dispatch.call(
                dispatch.shardOf(contract), KeyCheck.NONE, new Call.CheckRetirement(contract), Notice.DeskAt.class);
    }

    CompletableFuture<?> checkVenueRetirement(String venue) {
        return dispatch.callEveryShard(new Call.CheckVenueRetirement(venue), Notice.Saved.class);
    }
}
