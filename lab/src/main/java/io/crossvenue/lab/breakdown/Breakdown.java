package io.crossvenue.lab.breakdown;

import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.crossvenue.lab.audit.Audit;
import io.crossvenue.lab.audit.OrderTrace;
import io.crossvenue.lab.audit.Report;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Where a run's time went, as a table with a column for each part of the run. docs/benchmarks.md explains the rows. */
public final class Breakdown {
    static final String NO_DATA = "-";

    private final Traces traces = new Traces();
    private final Report report;
    private final Delays delays;
    private final List<ThreadSecond> threads;
    private final ThreadRows threadRows;

    /** Audits the run again, because the audit is what joins the traders' records to the venues'. */
    public Breakdown(Path folder, Audit.Options options) throws IOException {
        report = Audit.traced(folder, options, traces);
        LeaderHistory leaders = LeaderHistory.of(folder.resolve("logs"));
        delays = new Delays(traces.orders, leaders);
        threads = threads(folder.resolve(ThreadSecond.FILE));
        threadRows = new ThreadRows(hotShard(), leaders);
    }

    public boolean clean() {
        return report.clean();
    }

    /** With no parts, there is one column for all the timed seconds. */
    public String table(List<Part> asked) {
        int timedSec = (int) Math.ceil((double) (traces.until - traces.from) / 1e6);
        List<Part> parts = asked.isEmpty() ? List.of(new Part(0, timedSec)) : asked;
        for (Part part : asked) {
            if (part.untilSec > timedSec) {
                throw new IllegalArgumentException(
                        "the part " + part + " ends after the run's " + timedSec + " timed seconds");
            }
        }
        StringBuilder text = new StringBuilder(summary());
        rows(text, parts, part -> Map.of("seconds", part.toString()));
        rows(
                text,
                parts,
                part -> Map.of("ioc orders", String.valueOf(orders(part).size())));
        text.append("# ms from due: p50/p90/p99\n");
        rows(text, parts, part -> OrderRows.phases(orders(part)));
        text.append("# slowest 1%: orders with this chief cause/% of time\n");
        rows(text, parts, part -> OrderRows.slowest(orders(part), delays));
        if (!threads.isEmpty()) {
            text.append("# threads, %: computing/kernel/disk/runnable/idle\n");
            rows(text, parts, part -> threadRows.cells(threads(part)));
        }
        return text.toString();
    }

    static String percent(long part, long whole) {
        return String.valueOf(Math.round(100.0 * (double) part / (double) Math.max(1, whole)));
    }

    private String summary() {
        return String.format(
                Locale.ROOT,
                "Audit: %s. Done: %s ms. Refused: %d.\n",
                report.clean()
                        ? "clean"
                        : report.violations().stream()
                                .map(Report.Violation::kind)
                                .collect(Collectors.joining(", ")),
                OrderRows.phases(traces.orders).get("done"),
                report.refused());
    }

    private static void rows(StringBuilder text, List<Part> parts, Function<Part, Map<String, String>> cells) {
        List<Map<String, String>> columns = parts.stream().map(cells).toList();
        Map<String, StringBuilder> rows = new LinkedHashMap<>();
        columns.forEach(column -> column.keySet().forEach(name -> rows.putIfAbsent(name, new StringBuilder())));
        rows.forEach((name, row) -> {
            row.append("%-14s".formatted(name));
            columns.forEach(column -> row.append(" %-14s".formatted(column.getOrDefault(name, NO_DATA))));
            text.append(row.toString().stripTrailing()).append('\n');
        });
    }

    private List<OrderTrace> orders(Part part) {
        return traces.orders.stream()
                .filter(order -> part.holds(order.dueAt() - traces.from))
                .toList();
    }

    private List<ThreadSecond> threads(Part part) {
        return threads.stream()
                .filter(second -> part.holds(second.middle() - traces.from))
                .toList();
    }

    private String hotShard() {
        return traces.orders.stream()
                .collect(Collectors.groupingBy(OrderTrace::shard, TreeMap::new, Collectors.counting()))
                .entrySet()
                .stream()
                .max(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey)
                .orElse("0");
    }

    private static List<ThreadSecond> threads(Path file) throws IOException {
        if (!Files.exists(file)) {
            return List.of();
        }
        try (MappingIterator<ThreadSecond> lines =
                new ObjectMapper().readerFor(ThreadSecond.class).readValues(file.toFile())) {
            return lines.readAll();
        }
    }

    /** Seconds since the end of the warm-up. An order belongs to the part in which it was due. */
    public record Part(int fromSec, int untilSec) {
        /** Reads the likes of {@code 10..15}. */
        public static Part parse(String text) {
            String[] ends = text.split("\\.\\.", -1);
            if (!text.matches("\\d{1,6}\\.\\.\\d{1,6}") || Integer.parseInt(ends[0]) >= Integer.parseInt(ends[1])) {
                throw new IllegalArgumentException("a part is two rising whole seconds, such as 10..15, not " + text);
            }
            return new Part(Integer.parseInt(ends[0]), Integer.parseInt(ends[1]));
        }

        boolean holds(long micros) {
            return micros >= fromSec * 1_000_000L && micros < untilSec * 1_000_000L;
        }

        @Override
        public String toString() {
            return fromSec + ".." + untilSec;
        }
    }

    private static final class Traces implements OrderTrace.Listener {
        final List<OrderTrace> orders = new ArrayList<>();
        long from;
        long until;

        @Override
        public void timed(long timedFrom, long timedUntil) {
            from = timedFrom;
            until = timedUntil;
        }

        @Override
        public void traced(OrderTrace order) {
            orders.add(order);
        }
    }
}
