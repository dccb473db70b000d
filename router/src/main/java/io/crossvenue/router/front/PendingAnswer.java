package io.crossvenue.router.front;

import java.util.concurrent.CompletableFuture;

/** A front's answer to a call, which it can stop working for. So can any future that is derived from it. */
public final class PendingAnswer<T> extends CompletableFuture<T> {
    private final Runnable abandon;

    public PendingAnswer(Runnable abandon) {
        this.abandon = abandon;
    }

    /**
     * Says, on the front's loop, that whoever asked has gone. A read, or a submit that no leader has proposed yet, is then
     * dropped, and its future fails at once. Any other call, a cancel or a kill above all, takes its course.
     */
    public static void abandon(CompletableFuture<?> answer) {
        if (answer instanceof PendingAnswer<?> pending) {
            pending.abandon.run();
        }
    }

    @Override
    public <U> CompletableFuture<U> newIncompleteFuture() {
        return new PendingAnswer<>(abandon);
    }
}
