package io.crossvenue.router.front;

import io.crossvenue.core.Refusal;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Gathers the answers to one change that each of several shards saves for itself. It succeeds only if all have. */
final class ShardTally {
    private final CompletableFuture<Void> outcome = new CompletableFuture<>();
    private final SortedSet<Integer> with = new TreeSet<>();
    private final SortedSet<Integer> without = new TreeSet<>();
    private final Supplier<List<Integer>> shards;
    private final IntFunction<CompletableFuture<?>> ask;
    private int unanswered;
    private @Nullable Refusal trouble;

    /** @param shards may grow, since an answer can show that a shard has been added */
    ShardTally(Supplier<List<Integer>> shards, IntFunction<CompletableFuture<?>> ask) {
        this.shards = shards;
        this.ask = ask;
        askTheRest();
    }

    private void askTheRest() {
        List<Integer> rest = shards.get().stream()
                .filter(shard -> !with.contains(shard) && !without.contains(shard))
                .toList();
        without.addAll(rest);
        unanswered += rest.size();
        for (int shard : rest) {
            Futures.when(ask.apply(shard), saved -> saved(shard), this::refused);
        }
    }

    CompletableFuture<?> outcome() {
        return outcome;
    }

    /** Gives the outcome as it stands. The calls that are unanswered take their course. */
    void stopWaiting() {
        if (!outcome.isDone()) {
            trouble = new Refusal(Refusal.Kind.OUTCOME_UNKNOWN, "a leader has yet to answer, so repeat it");
            conclude();
        }
    }

    private void saved(int shard) {
        with.add(shard);
        without.remove(shard);
        answered();
    }

    /** One shard's doubt outweighs another's refusal, which would say that nothing was saved. */
    private void refused(Refusal refusal) {
        if (trouble == null || refusal.kind() == Refusal.Kind.OUTCOME_UNKNOWN) {
            trouble = refusal;
        }
        answered();
    }

    private void answered() {
        if (unanswered == 1) {
            askTheRest();
        }
        if (--unanswered == 0) {
            conclude();
        }
    }

    private void conclude() {
        if (trouble == null) {
            outcome.complete(null);
        } else {
            outcome.completeExceptionally(
                    with.isEmpty()
                            ? trouble
                            : new PartlySaved(List.copyOf(with), List.copyOf(without), trouble.detail()));
        }
    }
}
