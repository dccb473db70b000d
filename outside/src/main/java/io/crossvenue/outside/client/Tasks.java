package io.crossvenue.outside.client;

import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Runs each task on its own thread, and keeps the first failure, so that a broken client cannot pass for a quiet one. */
final class Tasks {
    interface Task {
        void run() throws InterruptedException;
    }

    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final AtomicReference<@Nullable RuntimeException> failure = new AtomicReference<>();

    void start(Task task) {
        threads.execute(() -> {
            try {
                task.run();
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            } catch (RuntimeException e) {
                failure.compareAndSet(null, e);
            }
        });
    }

    /** Gives the tasks this long to end, and then interrupts them. */
    void finish(Duration patience) throws InterruptedException {
        threads.shutdown();
        if (!threads.awaitTermination(patience.toMillis(), TimeUnit.MILLISECONDS)) {
            threads.shutdownNow();
        }
        RuntimeException first = failure.get();
        if (first != null) {
            throw first;
        }
    }
}
