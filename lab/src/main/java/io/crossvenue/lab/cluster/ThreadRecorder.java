package io.crossvenue.lab.cluster;

import io.crossvenue.lab.breakdown.ThreadSecond;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Records what each of the routers' threads did in each second, from Linux's {@code /proc}. */
final class ThreadRecorder {
    /** Linux does not count a thread's time on disk by default, so that is sampled. */
    private static final int LOOKS_PER_SEC = 10;

    private final Path file;
    private final Supplier<Map<Integer, Path>> routers;
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(task -> {
        Thread thread = new Thread(task, "thread-recorder");
        thread.setDaemon(true);
        return thread;
    });

    private Map<Path, Reading> readings = new HashMap<>();
    private @Nullable Future<?> recording;
    private long turns;

    /** @param routers gives the folder under {@code /proc} of each router that is running */
    ThreadRecorder(Path file, Supplier<Map<Integer, Path>> routers) {
        this.file = file;
        this.routers = routers;
    }

    void start() {
        recording = timer.scheduleAtFixedRate(this::turn, 0, 1000 / LOOKS_PER_SEC, TimeUnit.MILLISECONDS);
    }

    /** Ends the last second. Throws if the recording failed. */
    void stop() {
        if (recording != null && recording.isDone()) {
            throw new IllegalStateException("could not write " + file);
        }
        timer.shutdown();
        endSecond(nowMicros());
    }

    /** Passes over threads that slept through the last second, which are most. */
    synchronized void look() {
        readings.forEach((thread, reading) -> {
            if (reading.awake) {
                reading.looks++;
                reading.looksOnDisk +=
                        ThreadStat.of(thread).filter(ThreadStat::onDisk).isPresent() ? 1 : 0;
            }
        });
    }

    /** A thread's record begins with its first whole second. */
    synchronized void endSecond(long micros) {
        Map<Path, Reading> earlier = readings;
        readings = new HashMap<>();
        List<String> lines = new ArrayList<>();
        routers.get().forEach((router, process) -> {
            for (Path thread : ThreadStat.threadsOf(process)) {
                Reading before = earlier.get(thread);
                Reading now = Reading.of(thread, micros);
                if (now == null) {
                    continue;
                }
                readings.put(thread, now);
                if (before != null) {
                    now.awake = now.runningNs > before.runningNs || now.stat.onDisk();
                    lines.add(JsonCalls.JSON
                            .valueToTree(now.since(before, router))
                            .toString());
                }
            }
        });
        try {
            Files.write(file, lines, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void turn() {
        look();
        if (turns++ % LOOKS_PER_SEC == 0) {
            endSecond(nowMicros());
        }
    }

    private static long nowMicros() {
        return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    }

    /** A thread's totals when a second began, and the looks at it since. */
    private static final class Reading {
        final long micros;
        final ThreadStat stat;
        final long runningNs;
        final long runnableNs;
        boolean awake = true;
        int looks;
        int looksOnDisk;

        Reading(long micros, ThreadStat stat, String schedstat) {
            this.micros = micros;
            this.stat = stat;
            String[] fields = schedstat.split(" ", -1);
            runningNs = Long.parseLong(fields[0]);
            runnableNs = Long.parseLong(fields[1]);
        }

        static @Nullable Reading of(Path thread, long micros) {
            return ThreadStat.of(thread)
                    .flatMap(stat -> ThreadStat.text(thread.resolve("schedstat"))
                            .map(schedstat -> new Reading(micros, stat, schedstat)))
                    .orElse(null);
        }

        ThreadSecond since(Reading before, int router) {
            return new ThreadSecond(
                    before.micros,
                    micros,
                    router,
                    stat.name(),
                    (runningNs - before.runningNs) / 1000,
                    (runnableNs - before.runnableNs) / 1000,
                    stat.userTicks() - before.stat.userTicks(),
                    stat.kernelTicks() - before.stat.kernelTicks(),
                    before.looks,
                    before.looksOnDisk);
        }
    }
}
