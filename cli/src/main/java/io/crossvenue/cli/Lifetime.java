package io.crossvenue.cli;

import io.crossvenue.lab.cluster.Member;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;

/** When a long-running command ends, and what it does first. */
final class Lifetime {
    private Lifetime() {}

    /** Runs the task at exit, which includes SIGINT and SIGTERM. */
    static void atExit(Runnable task) {
        Runtime.getRuntime().addShutdownHook(new Thread(task, "exit"));
    }

    /** If a local cluster started this process, it ends when that one does, however that happens. */
    static void endWithParent() {
        String parent = System.getenv(Member.PARENT_VARIABLE);
        if (parent != null) {
            var unused = ProcessHandle.of(Long.parseLong(parent))
                    .map(ProcessHandle::onExit)
                    .orElseGet(() -> CompletableFuture.completedFuture(ProcessHandle.current()))
                    .thenRunAsync(() -> System.exit(1));
        }
    }

    /** Never returns: only a signal ends the process. */
    static int untilSignalled() throws InterruptedException {
        new CountDownLatch(1).await();
        return 0;
    }
}
