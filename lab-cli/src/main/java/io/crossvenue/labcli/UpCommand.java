package io.crossvenue.labcli;

import io.crossvenue.lab.Packaged;
import io.crossvenue.lab.cluster.ClusterFolder;
import io.crossvenue.lab.cluster.ClusterInfo;
import io.crossvenue.lab.cluster.LocalCluster;
import io.crossvenue.lab.scenario.Scenario;
import io.crossvenue.lab.scenario.ScenarioFile;
import io.crossvenue.server.Lifetime;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@SuppressWarnings("NullAway.Init")
@Command(name = "up", description = "Start routers and simulated venues on this machine, until interrupted.")
final class UpCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec;

    @Option(
            names = "--scenario",
            paramLabel = "F",
            description = "The market and the cluster. Default: the folder's own, or else small.yaml.")
    @Nullable
    Path file;

    @Option(
            names = "--dir",
            paramLabel = "D",
            defaultValue = "runs/cluster",
            description = "Where to keep everything. A cluster that is there is resumed. Default: ${DEFAULT-VALUE}.")
    Path dir;

    @Mixin
    ScenarioOptions changes;

    @Mixin
    LabOptions options;

    private volatile boolean failed;

    @Override
    public Integer call() throws IOException, InterruptedException {
        PrintWriter out = spec.commandLine().getOut();
        Scenario scenario = scenario();
        LocalCluster cluster = new LocalCluster(scenario, dir, options.jvms(scenario), false);
        Lifetime.atExit(() -> {
            cluster.close();
            if (!failed) {
                // Being told to stop is how this command ends well.
                Runtime.getRuntime().halt(0);
            }
        });
        out.println("Starting routers and venues in " + dir + "...");
        try {
            cluster.start();
        } catch (IOException | RuntimeException e) {
            failed = true;
            throw e;
        }
        ClusterInfo info = cluster.info();
        info.routers()
                .forEach(router ->
                        out.printf("  router %-8d %s  FIX port %d%n", router.id(), router.http(), router.fixPort()));
        info.venues().forEach(venue -> out.printf("  venue %-9s %s%n", venue.name(), venue.control()));
        out.println("Ready. Any router serves the console. The keys are in " + cluster.infoFile() + ". Ctrl-C stops.");
        return Lifetime.untilSignalled();
    }

    private Scenario scenario() {
        Path saved = dir.resolve(ClusterFolder.SCENARIO);
        return file == null && !Files.exists(saved)
                ? ScenarioFile.parse(Packaged.text("scenarios/small.yaml"), "small.yaml", changes.sets())
                : ScenarioFile.read(file == null ? saved : file, changes.sets());
    }
}
