package io.crossvenue.router.node;

import io.crossvenue.core.Time;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.lead.ShardHealth;
import io.crossvenue.platform.Loop;
import io.crossvenue.router.shard.leader.RouterContext;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Waits for the stop that follows an accepted loss of finished orders, so that no child leaves after the operator's vouch is
 * answered. The leader of each shard with a loss logs it and turns on the desk's kill switch, which the other shards then copy.
 */
final class LossStop {
    private static final long ASK_EVERY_NS = 20 * Time.MILLIS;

    /** A shard may have no leader until the operator vouches again. It sends no child meanwhile. */
    private static final long PATIENCE_NS = 3_000 * Time.MILLIS;

    private final RouterContext context;
    private final Loop loop;
    private final List<Integer> losers;
    private final CompletableFuture<Void> stopped = new CompletableFuture<>();
    private int trading;

    private LossStop(RouterContext context, Loop loop, List<Integer> losers) {
        this.context = context;
        this.loop = loop;
        this.losers = losers;
        trading = context.shardsPlaced();
    }

    /** Call it on the loop on which shards' health is answered. {@code losers} are the shards that have accepted a loss. */
    static CompletableFuture<Void> await(RouterContext context, Loop loop, List<Integer> losers) {
        if (losers.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        LossStop stop = new LossStop(context, loop, losers);
        IntStream.range(0, stop.trading).forEach(stop::ask);
        loop.schedule(PATIENCE_NS, () -> stop.stopped.complete(null));
        return stop.stopped;
    }

    private void ask(int shard) {
        if (!stopped.isDone()) {
            context.health().ask(shard, (health, desk) -> heard(shard, health));
        }
    }

    private void heard(int shard, @Nullable ShardHealth health) {
        if (health == null
                || !health.kills().contains(Kill.DESK)
                || (losers.contains(shard) && health.lostHistory().isEmpty())) {
            loop.schedule(ASK_EVERY_NS, () -> ask(shard));
        } else if (--trading == 0) {
            stopped.complete(null);
        }
    }
}
