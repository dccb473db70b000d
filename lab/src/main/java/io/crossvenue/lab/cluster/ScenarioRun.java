package io.crossvenue.lab.cluster;

import io.crossvenue.lab.audit.Audit;
import io.crossvenue.lab.audit.Report;
import io.crossvenue.lab.scenario.Scenario;
import io.crossvenue.lab.scenario.ScenarioEvent;
import io.crossvenue.lab.scenario.Timetable;
import io.crossvenue.platform.Loop;
import io.crossvenue.platform.real.RealHost;
import io.crossvenue.replication.probe.CommitProbe;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Plays a scenario on a local cluster, stops it, and audits what was recorded. */
public final class ScenarioRun {
    /** Time for every process to hear when the traffic starts. */
    private static final long LEAD_MICROS = 500_000;

    private static final int PROBES_PER_SEC = 3_000;
    private static final int PROBE_BYTES = 200;
    private static final Duration PROBE_TIME = Duration.ofSeconds(10);
    private static final long CHECK_EVERY_MS = 500;
    private static final int CHECKS_PER_MEMORY_SAMPLE = 240;

    private final LocalCluster cluster;
    private final Consumer<String> say;
    private final Usage usage;
    private final Map<String, Object> moreFigures = new TreeMap<>();

    public ScenarioRun(LocalCluster cluster, Consumer<String> say) {
        this.cluster = cluster;
        this.say = say;
        usage = new Usage(cluster);
    }

    /** Starts the cluster, with its fair prices waiting for the traffic. */
    public void start() throws IOException {
        cluster.start(Scenario.PRICES_WAIT);
    }

    /** Throws {@link IllegalStateException} if a process crashes or an event cannot be played. */
    public void play() throws IOException {
        Loads loads = new Loads(cluster);
        RealHost host = new RealHost();
        try (host) {
            long startMicros = host.wallMicros() + LEAD_MICROS;
            ClusterStage stage = new ClusterStage(
                    cluster,
                    usage,
                    happened -> say.accept(
                            "%7.1f  * %s".formatted((double) (host.wallMicros() - startMicros) / 1e6, happened)));
            CompletableFuture<Void> traded = loads.trade(startMicros, say);
            stage.startPrices(startMicros);
            Loop loop = host.newLoop("timetable");
            loop.execute(new Timetable(cluster.scenario(), loop, startMicros, stage)::start);
            watch(traded, stage.over());
        }
        moreFigures.putAll(usage.figures());
        new FinalPositions(cluster).record();
        cluster.close();
    }

    /** Times a bare synced commit on the same disk, as the floor under the routers' own time. Call it after play. */
    public Report.Times probeCommit() throws InterruptedException {
        Path scratch = cluster.folder().scratch();
        long[] ns = new CommitProbe(PROBES_PER_SEC, PROBE_BYTES, PROBE_TIME, PROBE_TIME, scratch, cluster.witnessDir())
                .run();
        Report.Times times = Report.Times.of(
                Arrays.stream(ns).map(each -> each / 1000).sorted().toArray());
        moreFigures.put("bareCommit", times);
        return times;
    }

    /** Writes {@code report.json} too. */
    public Report audit() {
        Report report = Audit.of(cluster.folder().root());
        moreFigures.put("cpu", usage.cpu(report.parentsPerSec()));
        report.write(cluster.folder().root(), moreFigures);
        return report;
    }

    /** The routers' cost and elections, in a line. */
    public String usage() {
        return String.valueOf(moreFigures.get("routers")).replaceAll("^\\[|]$", "") + "; elections: "
                + moreFigures.get("elections") + " in the timed part";
    }

    /** The CPU time of each role for one parent, in a line. */
    public String cost(Report report) {
        Map<String, Double> micros = usage.cpu(report.parentsPerSec()).microsPerParent();
        return micros == null
                ? "CPU: no parents were timed"
                : micros.entrySet().stream()
                        .map(role -> "%ss %,.0f".formatted(role.getKey(), role.getValue()))
                        .collect(Collectors.joining(", ", "CPU, in microseconds a parent: ", ""));
    }

    private void watch(CompletableFuture<Void> traded, CompletableFuture<Void> played) {
        CompletableFuture<Boolean> both = traded.thenCombine(played, (first, second) -> true);
        moreFigures.put("reopened", false);
        boolean faultsRouters =
                cluster.scenario().events().stream().anyMatch(ScenarioEvent.AtRouters.class::isInstance);
        for (int checks = 1;
                !JsonCalls.await(both.copy().completeOnTimeout(false, CHECK_EVERY_MS, TimeUnit.MILLISECONDS));
                checks++) {
            cluster.checkNoneCrashed();
            if (traded.isCompletedExceptionally() || played.isCompletedExceptionally()) {
                JsonCalls.await(traded.isCompletedExceptionally() ? traded : played);
            }
            if (faultsRouters && cluster.reopenIfAsked(cluster.statuses())) {
                say.accept("A shard has waited for an operator, so the run has given 'admin reopen'.");
                moreFigures.put("reopened", true);
            }
            if (checks % CHECKS_PER_MEMORY_SAMPLE == 0) {
                usage.sampleMemory();
            }
        }
        cluster.checkNoneCrashed();
    }
}
