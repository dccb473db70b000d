package io.crossvenue.router.front;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A question of which one is under way at a time. Those who ask meanwhile cannot rely on it, and share the next. */
final class SharedQuestion<T> {

    private final Supplier<CompletableFuture<T>> question;
    private boolean asking;
    private @Nullable CompletableFuture<T> next;

    SharedQuestion(Supplier<CompletableFuture<T>> question) {
        this.question = question;
    }

    CompletableFuture<T> ask() {
        CompletableFuture<T> answer = next == null ? new CompletableFuture<>() : next;
        next = answer;
        askNext();
        return answer;
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private void askNext() {
        CompletableFuture<T> answer = next;
        if (asking || answer == null) {
            return;
        }
        asking = true;
        next = null;
        Futures.when(question.get(), answer::complete, answer::completeExceptionally);
        answer.whenComplete((value, failure) -> {
            asking = false;
            askNext();
        });
    }
}
