package io.crossvenue.labcli;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import io.crossvenue.lab.audit.Report;
import io.crossvenue.lab.cluster.LocalCluster;
import io.crossvenue.lab.cluster.ScenarioRun;
import io.crossvenue.lab.scenario.Scenario;
import io.crossvenue.server.Lifetime;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@SuppressWarnings("NullAway.Init")
@Command(
        name = "run",
        description = "Play a scenario on real processes and audit it. Exits with 0 only if every promise held.")
final class RunCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec;

    @Mixin
    ScenarioArgument named;

    @Option(
            names = "--out",
            required = true,
            paramLabel = "D",
            description = "Where to leave the report, records and logs. An earlier run there is replaced.")
    Path dir;

    /**
     * Gives the floor that the disk sets under a run's figures, as in journal/baseline.md. It is off because it adds 20 s and
     * changes no other figure. Turn it on when comparing machines.
     */
    @Option(names = "--probe-commit", description = "Afterwards, time a bare synced commit on the same disk, for 20 s.")
    boolean probeCommit;

    @Mixin
    LabOptions options;

    @Override
    public Integer call() throws IOException, InterruptedException {
        PrintWriter out = spec.commandLine().getOut();
        Scenario scenario = named.read();
        try (LocalCluster cluster = new LocalCluster(scenario, dir, options.jvms(scenario), true)) {
            Lifetime.atExit(cluster::close);
            ScenarioRun run = new ScenarioRun(cluster, out::println);
            out.printf(
                    "Starting %d routers and %d venues...%n",
                    scenario.cluster().routers(), scenario.venues().size());
            run.start();
            out.printf(
                    "Connecting %,d traders, for %.0f s of warm-up and %.0f s of timed traffic...%n",
                    scenario.traders(), scenario.warmupSec(), scenario.durationSec());
            run.play();
            out.println("Routers: " + run.usage());
            if (probeCommit) {
                // The probe's replicas run in this process, and their elections are no news.
                ((Logger) LoggerFactory.getLogger("io.crossvenue.replication")).setLevel(Level.ERROR);
                Report.Times commit = run.probeCommit();
                out.printf("A bare synced commit: %.2f ms (p50), %.2f ms (p99)%n", commit.p50(), commit.p99());
            }
            out.printf("Auditing...%n%n");
            Report report = run.audit();
            report.print(out);
            out.println(run.cost(report));
            out.println("The full report is " + dir.resolve(Report.FILE));
            return report.clean() ? 0 : 1;
        }
    }
}
