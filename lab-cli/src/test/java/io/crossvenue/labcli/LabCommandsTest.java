package io.crossvenue.labcli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.crossvenue.lab.cluster.ClusterInfo;
import io.crossvenue.lab.cluster.JsonCalls;
import io.crossvenue.server.Crossvenue;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** {@code demo}, {@code run}, {@code audit} and {@code up}, on real processes. */
@Timeout(300)
@Tag("slow")
class LabCommandsTest {
    private static final ObjectMapper JSON = new ObjectMapper();

    @TempDir
    Path folder;

    private final StringWriter printed = new StringWriter();
    private final List<Process> started = new ArrayList<>();

    @AfterEach
    void stopWhatWasStarted() {
        started.forEach(process -> {
            process.destroy();
            process.onExit().join();
        });
    }

    @Test
    void theDemoSplitsItsOrderKillsTheLeaderAndPassesItsAudit() throws IOException {
        Path out = folder.resolve("out");

        assertThat(crossvenue("demo", "--out", out.toString()))
                .as("%s", printed)
                .isZero();

        assertThat(printed.toString()).contains("splitting saved");
        JsonNode report = JSON.readTree(out.resolve("report.json").toFile());
        assertThat(report.path("violations")).isEmpty();
        assertThat(report.path("elections").asInt()).isPositive();
        assertThat(processesIn(out)).isEmpty();
    }

    @Test
    void aRunKeepsEveryPromiseThroughEachKindOfRouterFaultAndItsAuditCanFail() throws IOException {
        Path scenario = Files.writeString(folder.resolve("faults.yaml"), """
                {warmupSec: 2, durationSec: 12, traders: 9, contracts: 5,
                 market: {updatesPerSec: 300, movesPerSec: 1, rivalTakesPerSec: 5},
                 orders: {perSec: 15, gtdLifeMs: [500, 1500], repeatShare: 0.1},
                 venues: {birch: null, dogwood: null, elm: null, fir: null},
                 events: [{atSec: 0.5, do: pause, target: leader, forSec: 1},
                          {atSec: 2, do: isolate, target: leader, forSec: 1},
                          {atSec: 3, do: clockSkew, target: all, ms: -200, forSec: 1},
                          {atSec: 4, do: venueCut, venue: alder, forSec: 1},
                          {atSec: 5, do: kill, target: leader, forSec: 1, disk: old}]}
                """);
        Path out = folder.resolve("out");

        assertThat(crossvenue("run", scenario.toString(), "--out", out.toString(), "--frugal"))
                .as("%s", printed)
                .isZero();

        JsonNode report = JSON.readTree(out.resolve("report.json").toFile());
        assertThat(report.path("violations")).isEmpty();
        assertThat(report.at("/counts/final").asInt()).isGreaterThan(100);
        assertThat(report.path("elections").asInt()).isPositive();
        assertThat(report.required("reopened").asBoolean())
                .as("a minority's faults need no operator")
                .isFalse();
        assertThat(report.path("byInterface").fieldNames()).toIterable().containsExactly("fix", "http");
        assertThat(processesIn(out)).isEmpty();
        assertThat(crossvenue("breakdown", out.toString())).isZero();
        assertThat(printed.toString()).contains("hot leader", "its followers", "its log syncs", "API  ", "audit trail");

        Path record = out.resolve("venues/alder.jsonl");
        String child = Files.readAllLines(record).stream()
                .filter(line -> line.contains("\"event\":\"order\""))
                .findFirst()
                .orElseThrow();
        Files.writeString(record, child + "\n", StandardOpenOption.APPEND);
        assertThat(crossvenue("audit", out.toString())).isEqualTo(1);
        assertThat(printed.toString()).contains("VIOLATION duplicate-child");
    }

    @Test
    void aRunOverTlsSurvivesCutLinksAndAStopAndReportsItsCpu() throws IOException {
        Path scenario = Files.writeString(folder.resolve("tls.yaml"), """
                {warmupSec: 2, durationSec: 10, traders: 9, contracts: 5, cluster: {tls: true},
                 market: {updatesPerSec: 300, movesPerSec: 1, rivalTakesPerSec: 5},
                 orders: {perSec: 15, rampSec: 1, gtdLifeMs: [500, 1500]},
                 venues: {birch: null, dogwood: null, elm: null, fir: null},
                 events: [{atSec: 0.5, do: cut, target: leader, from: all, forSec: 3},
                          {atSec: 6, do: stop, target: follower, forSec: 1}]}
                """);
        Path out = folder.resolve("out");

        assertThat(crossvenue("run", scenario.toString(), "--out", out.toString(), "--frugal"))
                .as("%s", printed)
                .isZero();

        JsonNode report = JSON.readTree(out.resolve("report.json").toFile());
        assertThat(out.resolve("config/load.yaml")).content().contains("https://");
        assertThat(printed.toString()).contains("told to stop", "restarted");
        assertThat(report.path("elections").asInt()).isPositive();
        assertThat(report.path("byInterface").fieldNames()).toIterable().containsExactly("fix", "http");
        assertThat(report.at("/cpu/microsPerParent").fieldNames())
                .toIterable()
                .containsExactly("load", "router", "venue");
        assertThat(report.at("/cpu/processes/venue-alder/cores").asDouble()).isPositive();
        assertThat(processesIn(out)).isEmpty();
    }

    @Test
    void upStopsAllItsProcessesOnASignalAndResumesItsFolder() throws Exception {
        Path scenario = Files.writeString(folder.resolve("still.yaml"), TestCluster.STILL_MARKET);
        Path dir = folder.resolve("cluster");
        Map<String, Object> order = Map.of(
                "clientOrderId", "1", "contract", "C0", "side", "buy", "size", 5, "limit", "0.5", "timeInForce", "ioc");

        ClusterInfo first = up(dir, "--scenario", scenario.toString(), "--set", "venues={birch: null, cedar: null}");
        JsonNode accepted = submit(first, order);
        assertThat(crossvenue("up", "--dir", dir.toString())).isEqualTo(1);
        assertThat(printed.toString()).contains("already running");
        started.get(0).destroy();

        assertThat(started.get(0).waitFor()).isZero();
        assertThat(processesIn(dir)).isEmpty();
        assertThat(submit(up(dir), order).path("orderId")).isEqualTo(accepted.path("orderId"));
    }

    @Test
    void badInputGetsOneLineAndTouchesNothing() throws IOException {
        Path bad = Files.writeString(folder.resolve("bad.yaml"), "seed: 1\ntradres: 3\n");
        Path data = Files.createDirectories(folder.resolve("mine/data"));

        assertThat(crossvenue(
                        "run", bad.toString(), "--out", folder.resolve("out").toString()))
                .isEqualTo(2);
        assertThat(crossvenue("up", "--dir", folder.resolve("mine").toString())).isEqualTo(2);
        assertThat(crossvenue("audit", folder.toString())).isEqualTo(2);

        assertThat(printed.toString().lines())
                .satisfiesExactly(
                        line -> assertThat(line).contains("bad.yaml:2: unknown key tradres"),
                        line -> assertThat(line).contains("already has 'data'"),
                        line -> assertThat(line).contains("is not a run's folder"));
        assertThat(folder.resolve("out")).doesNotExist();
        assertThat(data).exists();
    }

    private int crossvenue(String... arguments) {
        PrintWriter both = new PrintWriter(printed, true);
        return Crossvenue.commandLine().setOut(both).setErr(both).execute(arguments);
    }

    private ClusterInfo up(Path dir, String... more) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@../jvm/common.options",
                "-cp",
                System.getProperty("java.class.path"),
                Crossvenue.class.getName(),
                "up",
                "--frugal",
                "--dir",
                dir.toString()));
        command.addAll(List.of(more));
        Process process = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        started.add(process);
        assertThat(process.inputReader().lines().anyMatch(line -> line.startsWith("Ready")))
                .isTrue();
        return JSON.readValue(dir.resolve("cluster.json").toFile(), ClusterInfo.class);
    }

    private static JsonNode submit(ClusterInfo cluster, Map<String, Object> order) {
        return new JsonCalls()
                .call(
                        "POST",
                        cluster.routers().get(1).http() + "/v1/orders",
                        cluster.traders().get(0).key(),
                        order);
    }

    private static Stream<ProcessHandle> processesIn(Path dir) {
        return ProcessHandle.allProcesses()
                .filter(process -> process.info().commandLine().orElse("").contains(dir.toString()));
    }
}
