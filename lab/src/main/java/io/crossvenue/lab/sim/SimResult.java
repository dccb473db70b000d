package io.crossvenue.lab.sim;

import io.crossvenue.lab.audit.Report;
import io.crossvenue.platform.Host;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * How a simulated run went.
 *
 * @param report the audit's, with the simulator's own findings among its violations
 * @param story the faults that the seed drew, as they happened
 * @param counts how often each rare branch was reached
 * @param fingerprint equal for two runs only if every event came at the same time and every byte sent was the same
 */
public record SimResult(Report report, List<String> story, Map<Enum<?>, Long> counts, long fingerprint) {
    public boolean clean() {
        return report.clean();
    }

    /** Writes {@code report.json}. */
    public void write(Path folder) {
        Map<String, Object> simulator = new LinkedHashMap<>();
        simulator.put("fingerprint", Long.toHexString(fingerprint));
        simulator.put("faults", story);
        Map<String, Long> branches = new TreeMap<>();
        counts.forEach((event, count) -> branches.put(Host.nameOf(event), count));
        simulator.put("branches", branches);
        report.write(folder, Map.of("simulator", simulator));
    }
}
