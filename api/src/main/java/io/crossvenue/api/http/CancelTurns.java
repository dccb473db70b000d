package io.crossvenue.api.http;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Paces one API thread's batches of cancels. No cancel is refused for room, so this is what bounds them, and what keeps tens
 * of thousands from filling the way to a leader. Once many are under way, each trader's batches go one after the other.
 * A batch waits unparsed on its own connection, so connections bound the waiting.
 */
final class CancelTurns {
    static final int UNDER_WAY_MAX = 1_000;

    private final Executor loop;
    private final Map<String, OfTrader> traders = new HashMap<>();
    private int underWay;

    private static final class OfTrader {
        final Deque<CompletableFuture<Boolean>> waiting = new ArrayDeque<>(1);
        int underWay;
    }

    CancelTurns(Executor loop) {
        this.loop = loop;
    }

    /** Starts the batch now, or when its turn has come. */
    <T> CompletableFuture<T> inTurn(String trader, Supplier<CompletableFuture<T>> batch) {
        OfTrader own = traders.get(trader);
        if (own == null || (own.waiting.isEmpty() && hasRoom(own))) {
            return batch.get();
        }
        CompletableFuture<Boolean> turn = new CompletableFuture<>();
        own.waiting.add(turn);
        return turn.thenCompose(come -> batch.get());
    }

    /** Returns what to run once these cancels have been answered. */
    Runnable began(String trader, int cancels) {
        OfTrader own = traders.computeIfAbsent(trader, first -> new OfTrader());
        own.underWay += cancels;
        underWay += cancels;
        // Later, or batches that fail at once would start each other without end on one stack.
        return () -> loop.execute(() -> {
            own.underWay -= cancels;
            underWay -= cancels;
            while (!own.waiting.isEmpty() && hasRoom(own)) {
                own.waiting.remove().complete(true);
            }
            if (own.underWay == 0) {
                traders.remove(trader, own);
            }
        });
    }

    private boolean hasRoom(OfTrader own) {
        return own.underWay == 0 || underWay < UNDER_WAY_MAX;
    }
}
