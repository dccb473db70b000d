package io.crossvenue.lab.audit;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Counts broken promises by kind, and keeps the first few of each. */
public final class Violations {
    private static final int EXAMPLES = 5;

    private final Map<String, Long> counts = new TreeMap<>();
    private final Map<String, List<String>> examples = new TreeMap<>();

    public void add(String kind, String example) {
        if (counts.merge(kind, 1L, Long::sum) <= EXAMPLES) {
            examples.computeIfAbsent(kind, first -> new ArrayList<>()).add(example);
        }
    }

    public List<Report.Violation> list() {
        return counts.entrySet().stream()
                .map(kind -> new Report.Violation(
                        kind.getKey(), kind.getValue(), examples.getOrDefault(kind.getKey(), List.of())))
                .toList();
    }
}
