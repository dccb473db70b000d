package io.crossvenue.labcli;

import io.crossvenue.config.YamlFile;
import io.crossvenue.lab.client.TradingFloor;
import io.crossvenue.lab.cluster.JsonCalls;
import io.crossvenue.lab.cluster.ScenarioOperator;
import io.crossvenue.lab.cluster.VenueStage;
import io.crossvenue.lab.load.Load;
import io.crossvenue.lab.load.LoadConfig;
import io.crossvenue.lab.load.TraderKeys;
import io.crossvenue.lab.scenario.Scenario;
import io.crossvenue.lab.scenario.ScenarioFile;
import io.crossvenue.lab.scenario.Timetable;
import io.crossvenue.platform.Loop;
import io.crossvenue.platform.real.RealHost;
import io.crossvenue.server.Lifetime;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@SuppressWarnings("NullAway.Init")
@Command(name = "load", description = "Send a scenario's orders to routers that are running, and record what is heard.")
final class LoadCommand implements Callable<Integer> {
    private static final long LEAD_MILLIS = 1_000;

    @Spec
    CommandSpec spec;

    @Option(names = "--config", required = true, paramLabel = "F", description = "The load's file.")
    Path file;

    @Option(names = "--parts", paramLabel = "N", description = "How many loads share the traders. Default: 1.")
    int parts = 1;

    @Option(names = "--part", paramLabel = "I", description = "Which of them this is, from 0. Part 0 plays the events.")
    int part;

    @Option(
            names = "--start-at",
            paramLabel = "TIME",
            description = "When the traffic starts, in RFC 3339; the same for all parts. Default: once connected.")
    @Nullable
    Instant startAt;

    @Option(names = "--record", paramLabel = "FILE", description = "Write the record here, whatever the file says.")
    @Nullable
    Path record;

    @Option(names = "--led", hidden = true, description = "Read the start from standard input, and play no events.")
    boolean led;

    @Override
    public Integer call() throws IOException {
        Lifetime.endWithParent();
        require(part >= 0 && part < parts, "--part must be from 0 to one less than --parts");
        require(parts == 1 || led || startAt != null, "with --parts, every part needs the same --start-at");
        LoadConfig config = YamlFile.read(file, LoadConfig.class);
        Scenario scenario = ScenarioFile.read(
                file.resolveSibling(config.scenario()),
                List.of("cluster.routers=" + config.routers().size()));
        require(
                config.venues().keySet().equals(scenario.venues().keySet()),
                file + ": venues must give a control URL for each of " + scenario.venueNames());
        String idPrefix = led ? "" : Long.toString(System.currentTimeMillis(), Character.MAX_RADIX) + ".";
        ScenarioOperator operator = led || part > 0 ? null : ScenarioOperator.of(config, file);
        if (operator != null) {
            operator.listOnOwnShards(scenario);
        }
        PrintWriter out = spec.commandLine().getOut();
        try (Load load = new Load(
                        scenario,
                        new TradingFloor.Plan(part, parts, idPrefix),
                        config.routers(),
                        TraderKeys.read(file.resolveSibling(config.tradersFile()), scenario.traders()),
                        config.authority() == null ? null : file.resolveSibling(config.authority()),
                        record == null ? file.resolveSibling(config.record()) : record);
                RealHost host = new RealHost()) {
            load.connect();
            out.println("Every trader is connected.");
            long startMicros = start();
            CompletableFuture<Void> played = CompletableFuture.completedFuture(null);
            if (!led && part == 0) {
                VenueStage stage = new VenueStage(new JsonCalls(), config.venues(), operator, out::println);
                stage.startPrices(startMicros);
                Loop loop = host.newLoop("timetable");
                loop.execute(new Timetable(scenario, loop, startMicros, stage)::start);
                played = stage.over();
            }
            load.trade(startMicros, out::println);
            JsonCalls.await(played);
        }
        return 0;
    }

    private long start() throws IOException {
        if (led) {
            return Long.parseLong(
                    new BufferedReader(new InputStreamReader(System.in, StandardCharsets.US_ASCII)).readLine());
        }
        long nowMillis = System.currentTimeMillis();
        require(
                startAt == null || startAt.toEpochMilli() > nowMillis,
                "--start-at passed before all traders connected");
        return 1000 * (startAt == null ? nowMillis + LEAD_MILLIS : startAt.toEpochMilli());
    }

    private static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new IllegalArgumentException(otherwise);
        }
    }
}
