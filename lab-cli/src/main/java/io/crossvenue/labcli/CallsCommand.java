package io.crossvenue.labcli;

import io.crossvenue.core.Refusal;
import io.crossvenue.lab.calls.CallTimes;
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
@Command(
        name = "calls",
        description = "Time each of a trader's calls over HTTP, FIX and the command line, on an empty and a full desk.")
final class CallsCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec;

    @Parameters(paramLabel = "SCENARIO", description = "The market and the cluster. Its orders are not sent.")
    Path file;

    @Option(names = "--out", required = true, paramLabel = "D", description = "A new folder for the cluster.")
    Path dir;

    @Option(names = "--resting", paramLabel = "N", description = "Orders on the full desk. Default: 100000.")
    int resting = 100_000;

    @Option(names = "--rounds", paramLabel = "N", description = "Times to make each call. Default: 500.")
    int rounds = 500;

    @Option(
            names = "--launcher",
            paramLabel = "F",
            defaultValue = "${env:CROSSVENUE_LAUNCHER:-crossvenue}",
            description = "The command to time. Default: this one.")
    Path launcher;

    @Mixin
    ScenarioOptions changes;

    @Mixin
    LabOptions options;

    @Override
    public Integer call() throws IOException {
        Refusal.require(resting >= 0 && resting <= 1_000_000, "--resting must be from 0 to 1000000");
        Refusal.require(rounds >= 1 && rounds <= 100_000, "--rounds must be from 1 to 100000");
        Refusal.require(Files.isExecutable(launcher), launcher + " cannot be run; name the command with --launcher");
        Refusal.require(Files.notExists(dir), dir + " exists already");
        Scenario scenario = ScenarioFile.read(file, changes.sets());
        Refusal.require(!scenario.cluster().tls(), "calls are timed without TLS; add --set cluster.tls=false");
        PrintWriter out = spec.commandLine().getOut();
        try (LocalCluster cluster = new LocalCluster(scenario, dir, options.jvms(scenario), true)) {
            Lifetime.atExit(cluster::close);
            cluster.start();
            try (CallTimes times = new CallTimes(cluster, launcher)) {
                out.println("Milliseconds to the answer, p50 / p99");
                out.println(CallTimes.heading());
                times.time("empty", rounds, out::println);
                times.fill(resting);
                times.time("full", rounds, out::println);
            }
        }
        return 0;
    }
}
