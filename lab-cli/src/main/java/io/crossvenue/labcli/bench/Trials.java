package io.crossvenue.labcli.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.crossvenue.lab.audit.Report;
import io.crossvenue.lab.cluster.Folders;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;

/** Plays trials with the ordinary commands. Each leaves its scenario, output and report; a failed one, everything. */
final class Trials {
    private final Supplier<CommandLine> commands;
    private final Path folder;
    private final double length;
    private final PrintWriter progress;
    private final Map<String, JsonNode> reports = new ConcurrentHashMap<>();

    Trials(Supplier<CommandLine> commands, Path folder, double length, PrintWriter progress) {
        this.commands = commands;
        this.folder = folder;
        this.length = length;
        this.progress = progress;
    }

    /** Real trials have the machine to themselves. Simulated ones share it, since their time is virtual. */
    void play(List<Trial> trials, List<Long> seeds) {
        List<Runnable> simulations = new ArrayList<>();
        for (long seed : seeds) {
            for (Trial trial : trials) {
                if (trial.isSimulated()) {
                    simulations.add(() -> play(trial, seed));
                } else {
                    play(trial, seed);
                }
            }
        }
        // While one thread sets logging up, SLF4J gives the others a stand-in, which the simulator cannot quieten.
        LoggerFactory.getILoggerFactory();
        simulations.parallelStream().forEach(Runnable::run);
    }

    /** Missing if the trial failed. */
    JsonNode report(Trial trial, long seed) {
        return reports.getOrDefault(trial.name() + "-" + seed, MissingNode.getInstance());
    }

    private void play(Trial trial, long seed) {
        String name = trial.name() + "-" + seed;
        Path run = folder.resolve(name);
        Path output = folder.resolve(name + ".log");
        try (PrintWriter out = new PrintWriter(Files.newBufferedWriter(output), true)) {
            List<String> words = new ArrayList<>(trial.command());
            words.add(Files.writeString(folder.resolve(name + ".yaml"), trial.text(seed, length))
                    .toString());
            words.add("--out=" + run);
            out.println("crossvenue " + String.join(" ", words));
            if (commands.get().setOut(out).setErr(out).execute(words.toArray(String[]::new)) != 0) {
                progress.println(name + " FAILED: see " + output);
                return;
            }
            Path kept = Files.move(run.resolve(Report.FILE), folder.resolve(name + ".json"));
            reports.put(name, new ObjectMapper().readTree(kept.toFile()));
            Folders.delete(run);
            progress.println(name + ": every promise held");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
