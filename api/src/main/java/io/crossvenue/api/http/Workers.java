package io.crossvenue.api.http;

import io.vertx.core.Context;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;

/** Runs work that would hold up a loop on another thread. The result comes back on the loop. */
record Workers(Context loop) {
    <T> CompletableFuture<T> run(Callable<T> work) {
        return loop.executeBlocking(work, false).toCompletionStage().toCompletableFuture();
    }
}
