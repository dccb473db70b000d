package io.crossvenue.lab.cluster;

import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** The CPU time that one member's threads have used since a start, over all of its lives, from Linux's {@code /proc}. */
final class ThreadTimes {
    /** {@code USER_HZ}, which Linux fixes at 100 for programs. */
    private static final Duration TICK = Duration.ofMillis(10);

    private final Map<Path, ThreadStat> first = new HashMap<>();
    private final Map<Path, ThreadStat> latest = new HashMap<>();

    /** Time used before this sample does not count. */
    void begin(Path process) {
        sample(process);
        first.putAll(latest);
    }

    /** {@code process} is its folder under {@code /proc}. A thread that has ended keeps its last reading. */
    void sample(Path process) {
        for (Path thread : ThreadStat.threadsOf(process)) {
            ThreadStat.of(thread).ifPresent(stat -> latest.put(thread, stat));
        }
    }

    /** The threads of one pool are added together. */
    Map<String, Duration> byName() {
        Map<String, Duration> used = new TreeMap<>();
        latest.forEach((thread, now) -> {
            ThreadStat before = first.get(thread);
            used.merge(
                    now.name(), TICK.multipliedBy(ticks(now) - (before == null ? 0 : ticks(before))), Duration::plus);
        });
        return used;
    }

    private static long ticks(ThreadStat stat) {
        return stat.userTicks() + stat.kernelTicks();
    }
}
