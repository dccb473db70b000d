package io.crossvenue.labcli;

import io.crossvenue.core.Refusal;
import io.crossvenue.lab.calls.Bystander;
import io.crossvenue.lab.cluster.LocalCluster;
import io.crossvenue.lab.scenario.Scenario;
import io.crossvenue.lab.scenario.ScenarioFile;
import io.crossvenue.server.Lifetime;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@SuppressWarnings("NullAway.Init")
@Command(name = "bystander", description = "Time one trader's orders while others amend, sweep, hoard and list.")
final class BystanderCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec;

    @Parameters(paramLabel = "SCENARIO", description = "The market and the cluster. Its orders are not sent.")
    Path file;

    @Option(names = "--out", required = true, paramLabel = "D", description = "A new folder for the cluster.")
    Path dir;

    @Mixin
    ScenarioOptions changes;

    @Mixin
    LabOptions options;

    @Override
    public Integer call() throws IOException {
        Refusal.require(Files.notExists(dir), dir + " exists already");
        Scenario scenario = ScenarioFile.read(file, changes.sets());
        Refusal.require(!scenario.cluster().tls(), "a bystander is timed without TLS; add --set cluster.tls=false");
        Refusal.require(
                scenario.traders() >= 30 && scenario.contracts() >= 30,
                "the scenario needs 30 traders and 30 contracts at least");
        PrintWriter out = spec.commandLine().getOut();
        try (LocalCluster cluster = new LocalCluster(scenario, dir, options.jvms(scenario), true)) {
            Lifetime.atExit(cluster::close);
            cluster.start();
            out.println("Milliseconds to a bystander's acknowledgement");
            new Bystander(cluster).time(out::println);
        }
        return 0;
    }
}
