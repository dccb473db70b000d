package io.crossvenue.router.front;

import static io.crossvenue.router.front.Futures.map;

import io.crossvenue.core.history.IntactStarts;
import io.crossvenue.core.lead.ShardHealth;
import io.crossvenue.router.call.Call;
import io.crossvenue.router.call.Notice;
import io.crossvenue.router.call.Timing;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Brings an operator's word to every shard that may be waiting for it after a restart or an outage. */
final class ReopeningCalls {
    private final ShardClients clients;
    private final ShardDispatch dispatch;

    ReopeningCalls(ShardClients clients, ShardDispatch dispatch) {
        this.clients = clients;
        this.dispatch = dispatch;
    }

    CompletableFuture<ShardHealth> health(int shard) {
        return map(
                dispatch.call(shard, KeyCheck.NONE, new Call.ShowHealth(), Notice.HealthIs.class),
                Notice.HealthIs::health);
    }

    CompletableFuture<?> waive(KeyCheck by, String venue, IntactStarts intact, Timing timing) {
        CompletableFuture<Boolean> anyWaits = Futures.all(
                        withThoseBeingAdded().mapToObj(this::health).toList())
                .thenApply(all -> all.stream()
                        .anyMatch(health -> !health.uncheckedVenues().isEmpty()));
        return (intact != IntactStarts.NONE ? anyWaits : anyWaits.exceptionally(unheard -> false))
                .thenCompose(waits -> Futures.all(withThoseBeingAdded()
                        .mapToObj(shard -> dispatch.call(
                                shard, by, new Call.Waive(venue, intact, waits), timing, Notice.Saved.class))
                        .toList()));
    }

    CompletableFuture<?> reopen(KeyCheck by, Timing timing) {
        return saveOnEveryShard(by, new Call.Reopen(), timing);
    }

    CompletableFuture<?> positionsChecked(KeyCheck by, Timing timing) {
        return saveOnEveryShard(by, new Call.PositionsChecked(), timing);
    }

    private CompletableFuture<?> saveOnEveryShard(KeyCheck by, Call call, Timing timing) {
        return Futures.all(withThoseBeingAdded()
                .mapToObj(shard -> dispatch.call(shard, by, call, timing, Notice.Saved.class))
                .toList());
    }

    /** A shard that is being added may wait for an operator's word too, but must not keep it from the others. */
    private IntStream withThoseBeingAdded() {
        return IntStream.range(0, dispatch.placed())
                .filter(shard -> shard < dispatch.count()
                        || clients.placed().get(shard).links.hearsLeader());
    }
}
