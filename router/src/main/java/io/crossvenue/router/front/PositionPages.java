package io.crossvenue.router.front;

import io.crossvenue.core.position.RetiredTotal;
import io.crossvenue.router.call.Call;
import io.crossvenue.router.call.Notice;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Joins the shards' parts of a read of positions. */
final class PositionPages {
    private static final Notice.PositionsAre UNREAD =
            new Notice.PositionsAre(0, List.of(), List.of(), RetiredTotal.NONE, Cursor.UNREAD);

    private PositionPages() {}

    /**
     * One contract's rows need only its own shard. The others give just the retired total and the cursor, so the page does
     * without those that are down.
     *
     * @param contract empty for all
     */
    static CompletableFuture<Front.PositionPage> read(
            ShardDispatch dispatch, Call query, String contract, List<Integer> outOfReach) {
        return Futures.map(
                dispatch.everyShard(0, shard -> {
                    boolean needed = contract.isEmpty() || shard == dispatch.shardOf(contract);
                    if (!needed && outOfReach.contains(shard)) {
                        return CompletableFuture.completedFuture(UNREAD);
                    }
                    CompletableFuture<Notice.PositionsAre> part = dispatch.read(
                            shard, KeyCheck.NONE, query, ShardReads.CONFIRMED, Notice.PositionsAre.class::cast);
                    return needed ? part : part.exceptionally(failure -> UNREAD);
                }),
                PositionPages::join);
    }

    private static Front.PositionPage join(List<Notice.PositionsAre> parts) {
        return new Front.PositionPage(
                parts.stream().flatMap(part -> part.rows().stream()).toList(),
                parts.stream().flatMap(part -> part.customers().stream()).toList(),
                parts.stream().map(Notice.PositionsAre::retired).reduce(RetiredTotal.NONE, RetiredTotal::plus),
                new Cursor(parts.stream().map(Notice.PositionsAre::version).toList()));
    }
}
