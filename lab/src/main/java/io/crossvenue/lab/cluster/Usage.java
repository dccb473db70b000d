package io.crossvenue.lab.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.lab.breakdown.ThreadSecond;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the processes cost in the timed part of a run, and how many elections the routers held. */
final class Usage {
    private final LocalCluster cluster;
    private final long[] peakKb;
    private final Map<Integer, Long> firstTerms = new HashMap<>();
    private CpuUse cpu = new CpuUse(List.of());
    private @Nullable ThreadRecorder threads;

    Usage(LocalCluster cluster) {
        this.cluster = cluster;
        peakKb = new long[cluster.scenario().cluster().routers()];
    }

    synchronized void begin() {
        cpu = new CpuUse(cluster.processes());
        threads = new ThreadRecorder(cluster.folder().root().resolve(ThreadSecond.FILE), this::routerFolders);
        threads.start();
        firstTerms.putAll(terms());
    }

    synchronized void sampleThreads() {
        cpu.sample();
    }

    synchronized void end() {
        cpu.sample();
        if (threads != null) {
            threads.stop();
        }
        sampleMemory();
    }

    synchronized CpuUse.Figures cpu(double parentsPerSec) {
        return cpu.figures(parentsPerSec);
    }

    /**
     * Takes the proportional set size, because the resident size counts ZGC's heap three times on JDK 17. Reading it
     * walks the process's page tables, so it should be rare.
     */
    synchronized void sampleMemory() {
        for (int id = 0; id < peakKb.length; id++) {
            peakKb[id] = Math.max(peakKb[id], memoryKb(cluster.router(id)));
        }
    }

    /** More keys for the report. Call it while the routers still run. */
    synchronized Map<String, Object> figures() throws IOException {
        sampleMemory();
        List<Router> routers = new ArrayList<>();
        for (int id = 0; id < peakKb.length; id++) {
            routers.add(new Router(id, cpu.cores(id), peakKb[id] / 1024));
        }
        return Map.of("elections", elections(), "routers", routers);
    }

    private Map<Integer, Path> routerFolders() {
        Map<Integer, Path> folders = new HashMap<>();
        for (int id = 0; id < peakKb.length; id++) {
            if (cluster.router(id).isAlive()) {
                folders.put(id, Path.of("/proc/" + cluster.router(id).pid()));
            }
        }
        return folders;
    }

    private int elections() throws IOException {
        ElectionCount count = new ElectionCount(firstTerms);
        // Any rise of a term counts at least once, whatever the logs say. The target of no elections relies on that.
        terms().forEach(count::led);
        for (int id = 0; id < peakKb.length; id++) {
            // A killed router may have left half a character, which this encoding never refuses.
            try (Stream<String> lines =
                    Files.lines(cluster.folder().log(cluster.router(id).name()), StandardCharsets.ISO_8859_1)) {
                lines.forEach(count::read);
            }
        }
        return count.total();
    }

    private Map<Integer, Long> terms() {
        Map<Integer, Long> terms = new HashMap<>();
        for (JsonNode status : cluster.statuses()) {
            for (JsonNode replica : status.path("shards")) {
                terms.merge(replica.path("shard").asInt(), replica.path("term").asLong(), Math::max);
            }
        }
        return terms;
    }

    /** 0 for a router that is down, and where there is no {@code /proc}. */
    private static long memoryKb(ClusterProcess router) {
        try {
            return !router.isAlive()
                    ? 0
                    : Files.readAllLines(Path.of("/proc/" + router.pid() + "/smaps_rollup")).stream()
                            .filter(line -> line.startsWith("Pss:"))
                            .mapToLong(line -> Long.parseLong(line.replaceAll("[^0-9]", "")))
                            .sum();
        } catch (IOException e) {
            return 0;
        }
    }

    /** {@code cpuCores} is the mean number of cores that it kept busy. */
    record Router(int id, double cpuCores, long peakMemoryMb) {
        @Override
        public String toString() {
            return "%.2f cores and %,d MB".formatted(cpuCores, peakMemoryMb);
        }
    }
}
