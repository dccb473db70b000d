package io.crossvenue.replication.log;

import io.crossvenue.platform.Host;
import io.crossvenue.platform.Loop;
import io.crossvenue.replication.NextStep;
import io.crossvenue.replication.ReplicationEvent;
import java.io.UncheckedIOException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs disk work on a worker and reports back on the loop. Work that fails, as on a full disk, is tried until it works. */
public final class DiskWorker {
    private static final Logger LOG = LoggerFactory.getLogger(DiskWorker.class);
    private static final long RETRY_NS = TimeUnit.MILLISECONDS.toNanos(250);

    private final Host host;
    private final Loop loop;
    private final Executor worker;
    private int failing;
    private String lastFailure = "";

    public DiskWorker(Host host, Loop loop, String name) {
        this.host = host;
        this.loop = loop;
        this.worker = host.newWorker(name);
    }

    public <T> void get(Supplier<T> work, Consumer<T> then) {
        attempt(work, then, false);
    }

    public void run(Runnable work, Runnable then) {
        get(
                () -> {
                    work.run();
                    return true;
                },
                done -> then.run());
    }

    /** Why some work has not been done yet, or empty. Ask on the loop. */
    public String trouble() {
        return failing == 0 ? "" : NextStep.after(lastFailure, NextStep.FREE_THE_DISK);
    }

    private <T> void attempt(Supplier<T> work, Consumer<T> then, boolean again) {
        worker.execute(() -> {
            try {
                T result = work.get();
                loop.execute(() -> {
                    if (again && --failing == 0) {
                        LOG.info("The disk works again");
                    }
                    then.accept(result);
                });
            } catch (UncheckedIOException e) {
                loop.execute(() -> {
                    lastFailure = "the disk: " + e.getMessage();
                    if (!again && failing++ == 0) {
                        host.count(ReplicationEvent.DISK_FAILED);
                        LOG.error("Waiting for {}", lastFailure);
                    }
                    loop.schedule(RETRY_NS, () -> attempt(work, then, true));
                });
            }
        });
    }
}
