package io.crossvenue.server;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;

/** When a long-running command ends, and what it does first. */
public final class Lifetime {
    public static final String PARENT_VARIABLE = "CROSSVENUE_PARENT";

    private Lifetime() {}

    /** Runs the task at exit, which includes SIGINT and SIGTERM. */
    public static void atExit(Runnable task) {
        Runtime.getRuntime().addShutdownHook(new Thread(task, "exit"));
    }

    /** If a local cluster started this process, it ends when that one does, however that happens. */
    public static void endWithParent() {
        String parent = System.getenv(PARENT_VARIABLE);
        if (parent != null) {
            var unused = ProcessHandle.of(Long.parseLong(parent))
                    .map(ProcessHandle::onExit)
                    .orElseGet(() -> CompletableFuture.completedFuture(ProcessHandle.current()))
                    .thenRunAsync(() -> System.exit(1));
        }
    }

    /** Never returns: only a signal ends the process. */
    public static int untilSignalled() throws InterruptedException {
        new CountDownLatch(1).await();
        return 0;
    }
}
