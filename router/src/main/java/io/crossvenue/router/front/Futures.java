package io.crossvenue.router.front;

import io.crossvenue.core.Refusal;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Function;

/** Futures that fail with a bare {@link Refusal}, which {@code thenApply} and {@code allOf} would wrap. */
final class Futures {
    private Futures() {}

    @SuppressWarnings("FutureReturnValueIgnored")
    static <T> void when(CompletableFuture<T> future, Consumer<T> done, Consumer<Refusal> refused) {
        // Unlike whenComplete, handle gives a failure no stack trace, and a flood is mostly refusals.
        future.handle((value, failure) -> {
            if (failure == null) {
                done.accept(value);
            } else {
                refused.accept((Refusal)
                        (failure instanceof CompletionException
                                ? Objects.requireNonNull(failure.getCause())
                                : failure));
            }
            return null;
        });
    }

    static <T> CompletableFuture<List<T>> all(List<CompletableFuture<T>> parts) {
        CompletableFuture<List<T>> all = new PendingAnswer<>(() -> parts.forEach(PendingAnswer::abandon));
        when(
                CompletableFuture.allOf(parts.toArray(CompletableFuture[]::new)),
                none -> all.complete(parts.stream().map(CompletableFuture::join).toList()),
                all::completeExceptionally);
        return all;
    }

    static <T, R> CompletableFuture<R> then(CompletableFuture<T> future, Function<T, CompletableFuture<R>> next) {
        CompletableFuture<R> last = future.newIncompleteFuture();
        when(
                future,
                value -> when(next.apply(value), last::complete, last::completeExceptionally),
                last::completeExceptionally);
        return last;
    }

    static <T> CompletableFuture<T> orElse(CompletableFuture<T> future, Function<Refusal, CompletableFuture<T>> next) {
        CompletableFuture<T> last = future.newIncompleteFuture();
        when(future, last::complete, refusal -> when(next.apply(refusal), last::complete, last::completeExceptionally));
        return last;
    }

    static <T, R> CompletableFuture<R> map(CompletableFuture<T> future, Function<T, R> change) {
        CompletableFuture<R> mapped = future.newIncompleteFuture();
        Futures.when(future, value -> mapped.complete(change.apply(value)), mapped::completeExceptionally);
        return mapped;
    }
}
