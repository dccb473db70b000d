package io.crossvenue.router.loss;

import io.crossvenue.router.call.Notice;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads traders' profits from one shard, in pages. */
final class ShardProfits {
    private static final int TRADERS_PER_READ = 500;

    private final Function<List<String>, CompletableFuture<Notice.ProfitsAre>> read;
    private @Nullable Reading untaken;
    private CompletableFuture<?> reading = CompletableFuture.completedFuture(null);

    ShardProfits(Function<List<String>, CompletableFuture<Notice.ProfitsAre>> read) {
        this.read = read;
    }

    /** The reading that has ended since the last call, if one has. */
    @Nullable
    Reading take() {
        Reading taken = untaken;
        untaken = null;
        return taken;
    }

    /** No second reading begins beside one that is slow. The result fails if the shard does not answer. */
    CompletableFuture<?> refresh(List<String> traders, long nowMicros) {
        if (reading.isDone()) {
            Map<String, Long> fresh = new HashMap<>();
            reading = readFrom(0, traders, fresh).thenRun(() -> untaken = new Reading(nowMicros, fresh));
        }
        return reading;
    }

    private CompletableFuture<@Nullable Void> readFrom(int from, List<String> traders, Map<String, Long> into) {
        if (from >= traders.size()) {
            return CompletableFuture.completedFuture(null);
        }
        List<String> page = List.copyOf(traders.subList(from, Math.min(traders.size(), from + TRADERS_PER_READ)));
        return read.apply(page).thenCompose(answer -> {
            for (int i = 0; i < page.size(); i++) {
                into.put(page.get(i), answer.micros().get(i));
            }
            return readFrom(from + page.size(), traders, into);
        });
    }
}
