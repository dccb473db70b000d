package io.crossvenue.api.http;

import io.crossvenue.api.ApiThread;
import io.crossvenue.core.lead.ShardHealth;
import io.crossvenue.platform.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** What some shards' leaders said of their health, and why the others said nothing. */
record ShardReports(List<ShardHealth> heard, Map<Integer, String> unreachable) {
    /** A page that shows a shard as unreachable soon is worth more than one that waits out its failover. */
    private static final long PATIENCE_NS = TimeUnit.SECONDS.toNanos(1);

    /** Call it on the API thread's loop. The future never fails. */
    @SuppressWarnings("FutureReturnValueIgnored")
    static CompletableFuture<ShardReports> ask(ApiThread apiThread, List<Integer> shards) {
        List<CompletableFuture<ShardHealth>> asked =
                shards.stream().map(apiThread.front()::health).toList();
        CompletableFuture<Boolean> enough = new CompletableFuture<>();
        Loop.Timer timer = apiThread.loop().schedule(PATIENCE_NS, () -> enough.complete(true));
        CompletableFuture.allOf(asked.toArray(CompletableFuture[]::new))
                .whenComplete((all, failure) -> enough.complete(true));
        return enough.thenApply(unused -> {
            timer.cancel();
            ShardReports reports = new ShardReports(new ArrayList<>(), new TreeMap<>());
            for (int i = 0; i < shards.size(); i++) {
                reports.add(shards.get(i), asked.get(i));
            }
            return reports;
        });
    }

    ShardReports withheld(String why) {
        Map<Integer, String> all = new TreeMap<>(unreachable);
        heard.forEach(health -> all.put(health.shard(), why));
        return new ShardReports(List.of(), all);
    }

    private void add(int shard, CompletableFuture<ShardHealth> asked) {
        if (!asked.isDone()) {
            unreachable.put(shard, "no leader answered within a second");
        } else if (asked.isCompletedExceptionally()) {
            unreachable.put(
                    shard,
                    asked.handle((health, failure) -> Problem.of(failure).getMessage())
                            .join());
        } else {
            heard.add(asked.join());
        }
    }
}
