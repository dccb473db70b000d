package io.crossvenue.lab.sim;

import io.crossvenue.lab.cluster.Folders;
import io.crossvenue.lab.policy.Policy;
import io.crossvenue.lab.scenario.Scenario;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;

/** Runs a range of seeds, each with a shape and faults of its own, and each on one thread. */
public final class Campaign {
    private final Scenario scenario;
    private final Policy policy;
    private final Listener listener;
    private final Coverage coverage = new Coverage();

    /** Hears each seed's end, one at a time. */
    public interface Listener {
        void finished(long seed, SimResult verdict);
    }

    public Campaign(Scenario scenario, Policy policy, Listener listener) {
        this.scenario = scenario;
        this.policy = policy;
        this.listener = listener;
    }

    /** Runs the seeds from first to last, both included, and leaves the records of those that fail in the folder. */
    public Coverage run(long first, long last, int threads, Path folder) throws InterruptedException {
        AtomicLong taken = new AtomicLong();
        Callable<Void> worker = () -> {
            for (long next = taken.getAndIncrement();
                    next <= last - first && !Thread.currentThread().isInterrupted();
                    next = taken.getAndIncrement()) {
                runSeed(first + next, folder.resolve(Long.toString(first + next)));
            }
            return null;
        };
        ExecutorService pool = Executors.newFixedThreadPool(threads);
        try {
            for (Future<Void> done : pool.invokeAll(Collections.nCopies(threads, worker))) {
                done.get();
            }
        } catch (ExecutionException e) {
            throw new IllegalStateException(String.valueOf(e.getCause()), e);
        } finally {
            pool.shutdownNow();
        }
        return coverage;
    }

    private void runSeed(long seed, Path folder) {
        try {
            if (Files.notExists(folder)) {
                Files.createDirectory(folder); // Unlike createDirectories, it never brings a discarded parent back.
            }
            SimResult verdict = Simulation.run(SetupGenerator.draw(scenario, seed, policy), folder, progress -> {});
            synchronized (coverage) {
                coverage.add(verdict.counts());
                listener.finished(seed, verdict);
            }
            if (verdict.clean()) {
                Folders.delete(folder);
            } else {
                verdict.write(folder);
            }
        } catch (IOException | RuntimeException e) {
            throw new IllegalStateException("seed " + seed + " could not be run: " + e, e);
        }
    }
}
