package io.crossvenue.labcli.bench;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ParentCommand;
import picocli.CommandLine.Spec;

@SuppressWarnings("NullAway.Init")
@Command(
        name = "bench",
        description = "Measure the router against its speed targets. Exits with 0 only if every run meets each.")
public final class BenchCommand implements Callable<Integer> {
    private static final String LINE = "%-14s %-64s %-9s %-10s %-28s %s%n";
    private static final int SEEDS = 1_000_000_000;

    @ParentCommand
    Supplier<CommandLine> commands;

    @Spec
    CommandSpec spec;

    @Parameters(
            paramLabel = "ROW",
            description =
                    "Only these: peak, wait, router-time, late-acks, reroute-storm, hot-contract, price, real-limits, failover, cost, idle, ten-desks.")
    List<String> rows = new ArrayList<>();

    @Option(
            names = "--out",
            required = true,
            paramLabel = "D",
            description = "A new or empty folder for the reports, the table and bench.svg.")
    Path dir;

    @Option(names = "--runs", paramLabel = "N", description = "Seeds for each row. Default: 3.")
    int runs = 3;

    @Option(names = "--seed", paramLabel = "N", description = "The first seed. Default: a fresh one.")
    @Nullable
    Long firstSeed;

    @Option(
            names = "--length",
            paramLabel = "X",
            description = "Scale each run's timed part, such as 0.5 for half. Default: 1.")
    double length = 1;

    @Override
    public Integer call() throws IOException {
        List<Check> checks = chosenChecks();
        require(runs >= 1 && runs <= 100, "--runs must be from 1 to 100");
        require(length >= 0.01 && length <= 1_000, "--length must be from 0.01 to 1000");
        try (Stream<Path> present = Files.list(Files.createDirectories(dir))) {
            require(present.findAny().isEmpty(), dir + " is not empty; choose another folder");
        }
        long first = firstSeed != null ? firstSeed : ThreadLocalRandom.current().nextInt(SEEDS);
        List<Long> seeds = LongStream.range(first, first + runs).boxed().toList();
        List<Trial> needed = checks.stream().flatMap(Check::trials).distinct().toList();
        PrintWriter progress = spec.commandLine().getErr();
        progress.printf("Playing %d scenarios on each of the seeds %s...%n", needed.size(), seeds);

        Trials trials = new Trials(commands, dir, length, progress);
        trials.play(needed, seeds);
        Map<Check, List<Check.Reading>> results = new LinkedHashMap<>();
        for (Check check : checks) {
            results.put(
                    check,
                    check.bestFirst(seeds.stream()
                            .map(seed -> check.read(trial -> trials.report(trial, seed)))
                            .toList()));
        }
        String table = table(results, seeds);
        Files.writeString(dir.resolve("bench.txt"), table);
        Files.writeString(dir.resolve("bench.svg"), Plot.of(results));
        spec.commandLine().getOut().printf("%s", table);
        return results.entrySet().stream()
                        .allMatch(each -> each.getValue().stream().allMatch(each.getKey()::isMetBy))
                ? 0
                : 1;
    }

    private List<Check> chosenChecks() {
        List<String> known = Targets.ALL.stream().map(Check::row).distinct().toList();
        rows.forEach(row -> require(known.contains(row), "there is no row '" + row + "': choose from " + known));
        return Targets.ALL.stream()
                .filter(check -> rows.isEmpty() || rows.contains(check.row()))
                .toList();
    }

    private String table(Map<Check, List<Check.Reading>> results, List<Long> seeds) {
        StringBuilder table = new StringBuilder("Seeds %s, length %s, %d cores, Java %s%n"
                .formatted(seeds, Check.text(length), Runtime.getRuntime().availableProcessors(), Runtime.version()));
        table.append(LINE.formatted("row", "figure", "target", "median", "worst run", "result"));
        results.forEach((check, readings) -> {
            Check.Reading worst = readings.get(readings.size() - 1);
            table.append(LINE.formatted(
                    check.row(),
                    check.what(),
                    check.targetText(),
                    Check.text(readings.get(readings.size() / 2).value()),
                    worst.text(),
                    check.isMetBy(worst) ? "met" : "MISSED"));
        });
        return table.toString();
    }

    private static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new IllegalArgumentException(otherwise);
        }
    }
}
