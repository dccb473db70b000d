package io.crossvenue.labcli;

import io.crossvenue.lab.cluster.SpreadCluster;
import io.crossvenue.lab.scenario.Scenario;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@SuppressWarnings("NullAway.Init")
@Command(
        name = "prepare",
        description = "Write a scenario's files for separate machines, and say what to start on each.")
final class PrepareCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec;

    @Mixin
    ScenarioArgument named;

    @Option(
            names = "--out",
            required = true,
            paramLabel = "D",
            description = "A new folder, to copy to the same path on every machine.")
    Path dir;

    @Option(names = "--routers", required = true, split = ",", paramLabel = "HOST", description = "Each router's host.")
    List<String> routerHosts;

    @Option(
            names = "--venues",
            required = true,
            split = ",",
            paramLabel = "HOST",
            description = "The hosts over which the venues are dealt out.")
    List<String> venueHosts;

    @Option(
            names = "--first-port",
            paramLabel = "N",
            description = "Each process gets three ports, counted from here. Default: 8100.")
    int firstPort = 8100;

    @Override
    public Integer call() throws IOException {
        Scenario scenario = named.read("cluster.tls=true");
        List<SpreadCluster.Start> starts = new SpreadCluster(scenario, routerHosts, venueHosts, firstPort).writeTo(dir);
        PrintWriter out = spec.commandLine().getOut();
        out.println("Copy " + dir.toAbsolutePath().normalize()
                + " to the same path on every machine, and start these in order:");
        starts.forEach(start -> out.println("  " + start.host() + ": crossvenue " + start.arguments()));
        return 0;
    }
}
