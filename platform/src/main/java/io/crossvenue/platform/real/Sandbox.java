package io.crossvenue.platform.real;

import java.util.concurrent.CompletableFuture;

/**
 * The threads of throwaway work inside a process that matters. A {@link RealHost} made by one of them reports here in
 * place of halting the process. A thread is in the group of the one that started it.
 */
public final class Sandbox extends ThreadGroup {
    private final CompletableFuture<Throwable> failure = new CompletableFuture<>();

    public Sandbox(String name) {
        super(name);
    }

    public boolean holdsCurrentThread() {
        return equals(Thread.currentThread().getThreadGroup());
    }

    /** Completes with the first failure on any of its threads. */
    public CompletableFuture<Throwable> failure() {
        return failure;
    }

    @Override
    public void uncaughtException(Thread thread, Throwable cause) {
        failure.complete(cause);
    }
}
