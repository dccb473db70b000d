package io.crossvenue.labcli;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import io.crossvenue.lab.cluster.Folders;
import io.crossvenue.lab.policy.Baseline;
import io.crossvenue.lab.policy.Policy;
import io.crossvenue.lab.scenario.Scenario;
import io.crossvenue.lab.sim.Campaign;
import io.crossvenue.lab.sim.Setup;
import io.crossvenue.lab.sim.SetupGenerator;
import io.crossvenue.lab.sim.SimResult;
import io.crossvenue.lab.sim.Simulation;
import io.crossvenue.platform.ShellWords;
import io.crossvenue.server.Lifetime;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@SuppressWarnings("NullAway.Init")
@Command(
        name = "sim",
        description =
                "Play a scenario in one thread on virtual time, or a campaign of seeds that add faults of their own. Exits with 0 only if every promise held.")
final class SimCommand implements Callable<Integer> {
    private static final Pattern SEEDS = Pattern.compile("([0-9]{1,18})(?:\\.\\.([0-9]{1,18}))?");
    private static final int PROGRESS_EVERY_SECONDS = 10;

    @Spec
    CommandSpec spec;

    @Mixin
    ScenarioArgument named;

    @Option(
            names = "--out",
            paramLabel = "D",
            description =
                    "Where to leave the records and report.json. A campaign of several seeds leaves those of the failed ones, in D/SEED.")
    @Nullable
    Path out;

    @Option(
            names = "--policy",
            paramLabel = "NAME",
            description =
                    "A baseline in place of the real router: retry, guess, eager (unsafe), wait, no-claims or one-venue.")
    String policy = Baseline.STANDARD_NAME;

    @Option(names = "--seeds", paramLabel = "A..B", description = "A campaign of these seeds, both ends included.")
    @Nullable
    String seeds;

    @Option(
            names = "--threads",
            paramLabel = "N",
            description = "How many seeds run at once. Default: one for each core.")
    int threads = Runtime.getRuntime().availableProcessors();

    @Override
    public Integer call() throws IOException, InterruptedException {
        Scenario scenario = named.read();
        Policy chosen = Baseline.named(policy);
        if (threads < 1) {
            throw new IllegalArgumentException("--threads must be at least 1");
        }
        quietenSimulatedProcesses();
        if (seeds == null) {
            return inFolder(folder -> single(Setup.plain(scenario, chosen), folder));
        }
        Matcher range = SEEDS.matcher(seeds);
        long first = range.matches() ? Long.parseLong(range.group(1)) : 0;
        long last = !range.matches() ? -1 : range.group(2) == null ? first : Long.parseLong(range.group(2));
        if (last < first) {
            throw new IllegalArgumentException("--seeds needs a range such as 1..100, not '" + seeds + "'");
        }
        return inFolder(folder -> first == last
                ? single(SetupGenerator.draw(scenario, first, chosen), folder)
                : campaign(scenario, chosen, first, last, folder));
    }

    private interface Job {
        boolean passesIn(Path folder) throws IOException, InterruptedException;
    }

    private int inFolder(Job job) throws IOException, InterruptedException {
        Path folder = out == null ? Files.createTempDirectory("crossvenue-sim") : Files.createDirectories(out);
        if (out == null) {
            Lifetime.atExit(() -> discard(folder));
        }
        return job.passesIn(folder) ? 0 : 1;
    }

    /** After Ctrl-C seeds are still writing, so the folder is first moved from under them. */
    private static void discard(Path folder) {
        try {
            Folders.delete(Files.move(folder, folder.resolveSibling(folder.getFileName() + ".done")));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private boolean single(Setup setup, Path folder) {
        PrintWriter err = spec.commandLine().getErr();
        int[] seconds = {0};
        SimResult verdict = Simulation.run(setup, folder, progress -> {
            if (++seconds[0] % PROGRESS_EVERY_SECONDS == 0) {
                err.println(progress);
            }
        });
        verdict.write(folder);
        PrintWriter console = spec.commandLine().getOut();
        if (setup.varied()) {
            console.println(setup.describe());
            verdict.story().forEach(console::println);
        }
        console.println("Fingerprint " + Long.toHexString(verdict.fingerprint()));
        verdict.report().print(console);
        if (setup.varied() && !verdict.clean()) {
            console.println("Replay: " + replayCommand(setup.scenario().seed()));
        }
        return verdict.clean();
    }

    private boolean campaign(Scenario scenario, Policy chosen, long first, long last, Path folder)
            throws InterruptedException {
        PrintWriter console = spec.commandLine().getOut();
        CampaignLog log = new CampaignLog(console, spec.commandLine().getErr(), last - first + 1, this::replayCommand);
        new Campaign(scenario, chosen, log).run(first, last, threads, folder).print(console);
        return log.summarise();
    }

    private String replayCommand(long seed) {
        List<String> words =
                new ArrayList<>(List.of("./crossvenue", "sim", named.file.toString(), "--seeds", seed + ".." + seed));
        if (!policy.equals(Baseline.STANDARD_NAME)) {
            words.addAll(List.of("--policy", policy));
        }
        named.changes.sets().forEach(set -> words.addAll(List.of("--set", set)));
        return words.stream().map(ShellWords::quoted).collect(Collectors.joining(" "));
    }

    /** Their warnings are about faults that were dealt to them on purpose. */
    private static void quietenSimulatedProcesses() {
        if (System.getenv("CROSSVENUE_LOG") == null) {
            ((LoggerContext) LoggerFactory.getILoggerFactory())
                    .getLoggerList()
                    .forEach(logger -> logger.setLevel(Level.OFF));
        }
    }
}
