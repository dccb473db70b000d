package io.crossvenue.labcli;

import io.crossvenue.lab.Packaged;
import io.crossvenue.lab.audit.Report;
import io.crossvenue.lab.cluster.Folders;
import io.crossvenue.lab.cluster.Jvms;
import io.crossvenue.lab.cluster.LocalCluster;
import io.crossvenue.lab.cluster.ScenarioRun;
import io.crossvenue.lab.scenario.Scenario;
import io.crossvenue.lab.scenario.ScenarioFile;
import io.crossvenue.server.Crossvenue;
import io.crossvenue.server.Lifetime;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@SuppressWarnings("NullAway.Init")
@Command(name = "demo", description = "Show one order split across venues, then kill the leader under load and audit.")
final class DemoCommand implements Callable<Integer> {
    private static final List<String> SHORTER = List.of(
            "warmupSec=4",
            "durationSec=10",
            "orders.gtdLifeMs=[500, 2000]",
            "events=[{atSec: 3, do: kill, target: leader, forSec: 3}]");

    @Spec
    CommandSpec spec;

    @Option(names = "--out", paramLabel = "D", description = "Keep the report, records and logs here.")
    @Nullable
    Path kept;

    private final Deque<Runnable> cleanUps = new ArrayDeque<>();

    @Override
    public Integer call() throws IOException {
        PrintWriter out = spec.commandLine().getOut();
        Scenario scenario = ScenarioFile.parse(Packaged.text("scenarios/small.yaml"), "small.yaml", SHORTER);
        Path dir;
        LocalCluster cluster;
        // The hook comes first and waits for this block, so a Ctrl-C within it leaves no folder either.
        synchronized (cleanUps) {
            Lifetime.atExit(this::cleanUp);
            dir = kept == null ? Files.createTempDirectory("crossvenue-demo") : kept;
            if (kept == null) {
                cleanUps.push(() -> Folders.delete(dir));
            }
            cluster = new LocalCluster(scenario, dir, Jvms.frugal(Crossvenue.class.getName()), true);
            cleanUps.push(cluster::close);
        }
        ScenarioRun run = new ScenarioRun(cluster, line -> out.println("  " + line));
        heading("1. Starting three routers and six simulated venues, each its own process");
        run.start();

        heading("2. One order, split by price net of fees");
        DemoOrder order = new DemoOrder(cluster);
        order.print(out);

        heading("3. Thirty traders over FIX and HTTP, while the leader is killed");
        run.play();
        order.addTo(dir);

        heading("4. The audit");
        Report report = run.audit();
        report.print(out);
        return report.clean() ? 0 : 1;
    }

    private void cleanUp() {
        synchronized (cleanUps) {
            cleanUps.forEach(Runnable::run);
        }
    }

    private void heading(String text) {
        spec.commandLine()
                .getOut()
                .println(spec.commandLine().getColorScheme().ansi().string("\n@|bold " + text + "|@\n"));
    }
}
