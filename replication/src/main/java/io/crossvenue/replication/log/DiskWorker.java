package io.crossvenue.replication.log;

import io.crossvenue.platform.Host;
import io.crossvenue.platform.Loop;
import io.crossvenue.replication.NextStep;
import io.crossvenue.replication.ReplicaStatus;
import io.crossvenue.replication.ReplicationEvent;
import java.io.UncheckedIOException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs disk work on a worker and reports back on the loop. Work that fails, as on a full disk, is tried until it works. */
public final class DiskWorker {
    private static final Logger LOG = LoggerFactory.getLogger(DiskWorker.class);
    private static final long RETRY_NS = TimeUnit.MILLISECONDS.toNanos(250);

    /** One piece of work may be a whole snapshot. */
    private static final long OVERDUE_NS = TimeUnit.SECONDS.toNanos(60);

    private final Host host;
    private final Loop loop;
    private final Executor worker;
    private final Executor reports;
    private int failing;
    private final AtomicInteger unfinished = new AtomicInteger();
    private volatile long progressedAtNs;
    private String lastFailure = "";

    public DiskWorker(Host host, Loop loop, String name) {
        this(host, loop, name, loop);
    }

    /** @param reports runs each outcome on the loop */
    DiskWorker(Host host, Loop loop, String name, Executor reports) {
        this.reports = reports;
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

    /** Whether the work in hand has taken so long that the disk may never finish it. */
    public boolean isOverdue() {
        return unfinished.get() > 0 && loop.nowNs() - progressedAtNs >= OVERDUE_NS;
    }

    private <T> void attempt(Supplier<T> work, Consumer<T> then, boolean again) {
        if (unfinished.get() == 0) {
            progressedAtNs = loop.nowNs();
        }
        unfinished.incrementAndGet();
        worker.execute(() -> {
            try {
                T result = work.get();
                report(() -> {
                    if (again && --failing == 0) {
                        LOG.info("The disk works again");
                    }
                    then.accept(result);
                });
            } catch (UncheckedIOException e) {
                report(() -> {
                    lastFailure = ReplicaStatus.OWN_DISK + ": " + e.getMessage();
                    if (!again && failing++ == 0) {
                        host.count(ReplicationEvent.DISK_FAILED);
                        LOG.error("Waiting for {}", lastFailure);
                    }
                    loop.schedule(RETRY_NS, () -> attempt(work, then, true));
                });
            }
        });
    }

    private void report(Runnable outcome) {
        reports.execute(() -> {
            progressedAtNs = loop.nowNs();
            unfinished.decrementAndGet();
            outcome.run();
        });
    }
}
