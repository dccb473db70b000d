package io.crossvenue.lab.cluster;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The CPU that each process of a cluster used between two moments, whole and by thread. */
final class CpuUse {
    private final long beganNs = System.nanoTime();
    private final List<Meter> meters;
    private long elapsedNs = 1;

    /** Begins now. */
    CpuUse(List<ClusterProcess> processes) {
        meters = processes.stream().map(Meter::new).toList();
    }

    /** Call it before a process is ended too, or its threads' time is lost. */
    void sample() {
        elapsedNs = System.nanoTime() - beganNs;
        meters.forEach(Meter::sample);
    }

    /** The mean number of cores that the process at this place kept busy, until the last sample. */
    double cores(int place) {
        return rounded(share(meters.get(place).used), 100);
    }

    Figures figures(double parentsPerSec) {
        Map<String, Double> coresByRole = new TreeMap<>();
        Map<String, OfProcess> processes = new LinkedHashMap<>();
        for (Meter meter : meters) {
            String name = meter.process.name();
            coresByRole.merge(name.substring(0, name.indexOf('-')), share(meter.used), Double::sum);
            Map<String, Double> threads = new LinkedHashMap<>();
            meter.threads.byName().entrySet().stream()
                    .filter(thread -> !thread.getValue().isZero())
                    .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                    .forEach(thread -> threads.put(thread.getKey(), rounded(share(thread.getValue()), 1000)));
            processes.put(name, new OfProcess(rounded(share(meter.used), 1000), threads));
        }
        coresByRole.replaceAll((role, cores) -> rounded(cores * 1e6 / parentsPerSec, 10));
        return new Figures(parentsPerSec > 0 ? coresByRole : null, processes);
    }

    private double share(Duration used) {
        return (double) used.toNanos() / (double) elapsedNs;
    }

    private static double rounded(double value, int parts) {
        return (double) Math.round(value * parts) / parts;
    }

    /** The report's {@code cpu}. {@code microsPerParent} is over all processes of each role. */
    record Figures(@Nullable Map<String, Double> microsPerParent, Map<String, OfProcess> processes) {}

    /** In cores kept busy, with the busiest thread first. */
    record OfProcess(double cores, Map<String, Double> threads) {}

    private static final class Meter {
        final ClusterProcess process;
        final ThreadTimes threads = new ThreadTimes();
        final Duration before;
        Duration used = Duration.ZERO;

        Meter(ClusterProcess process) {
            this.process = process;
            before = process.cpu();
            threads.begin(folder());
        }

        void sample() {
            if (process.isAlive()) {
                used = process.cpu().minus(before);
                threads.sample(folder());
            }
        }

        private Path folder() {
            return Path.of("/proc/" + process.pid());
        }
    }
}
