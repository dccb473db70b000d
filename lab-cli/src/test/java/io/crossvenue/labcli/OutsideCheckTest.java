package io.crossvenue.labcli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.crossvenue.lab.cluster.ClusterInfo;
import io.crossvenue.lab.cluster.Jvms;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * The check of docs/outside-check.md, while routers and venues fail. Each step waits for trading to go on, and the check is
 * untimed, so a slow machine only takes longer. A failure leaves the records in its folder.
 */
@Tag("slow")
class OutsideCheckTest {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(
            "cluster.shards=2",
            "market={updatesPerSec: 1000, movesPerSec: 5, rivalTakesPerSec: 30}",
            "faults={lateMs: [200, 600], lateAck: 0.03, lostAck: 0.01, lostOrder: 0.01, lateReport: 0.03, lostReport: 0.01,"
                    + " repeatedReport: 0.01, reject: 0.01, partialFill: 0.1, bust: 0.1}",
            "venues.alder={reduces: true, expiry: exact, selfTradeScope: account}",
            "venues.birch.selfTradeScope=account");

    private static final Duration PATIENCE = Duration.ofMinutes(5);
    private static final int FILLS_IN_A_STEP = 20;

    /** The first four are only limits on time. A reconnection need not repeat a FIX report. */
    private static final List<String> MAY_BE_UNTESTED =
            List.of("KEEPS_TRADING", "EXPIRY_HOLDS", "LEASE", "OWN_SIZE", "FIX_REPEATS_MARKED");

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    private Process outside;

    @AfterEach
    void endWhatIsLeft() {
        if (outside != null) {
            outside.destroyForcibly();
        }
    }

    @Test
    void everyPromiseHoldsWhileRoutersAndVenuesFail() throws Exception {
        startTrading();
        awaitFills();

        killTheLeader();
        addAShard();
        pauseTheLeader();
        cutOffTheLeader();
        cutAVenue();
        loseTheMajority();

        // The client cannot know of a bust that is still to come, so none may be drawn near the end.
        CLUSTER.info().venues().forEach(venue -> CLUSTER.control(venue.name(), "PUT", "/faults", Map.of("bust", 0)));
        awaitFills();
        Files.createFile(folder.resolve("stop"));
        awaitSuccess();

        String verdicts = check();
        System.out.println(verdicts);
        assertThat(verdicts.lines().filter(line -> line.startsWith("untested")).map(line -> line.split(" +", 3)[1]))
                .isSubsetOf(MAY_BE_UNTESTED);
    }

    private void killTheLeader() {
        int leader = CLUSTER.leader();
        CLUSTER.kill(leader);
        awaitFills();
        CLUSTER.restart(leader);
    }

    /** Every stream, session and cursor must go on across it. */
    private void addAShard() {
        CLUSTER.call(
                CLUSTER.leader(),
                "POST",
                "/v1/admin/placement",
                CLUSTER.info().operatorKey(),
                Map.of("shards", Map.of("total", 3)));
        awaitFills();
    }

    private void pauseTheLeader() {
        int leader = CLUSTER.leader();
        CLUSTER.pause(leader, true);
        awaitFills();
        CLUSTER.pause(leader, false);
        CLUSTER.awaitReady();
    }

    private void cutOffTheLeader() {
        int leader = CLUSTER.leader();
        String key = CLUSTER.info().operatorKey();
        CLUSTER.call(leader, "PUT", "/v1/admin/faults/isolate", key, Map.of("on", true));
        awaitFills();
        CLUSTER.call(leader, "PUT", "/v1/admin/faults/isolate", key, Map.of("on", false));
        CLUSTER.awaitReady();
    }

    private void cutAVenue() {
        CLUSTER.control("birch", "POST", "/events", Map.of("do", "venueCut"));
        awaitFills();
        CLUSTER.control("birch", "POST", "/events", Map.of("do", "undo"));
        CLUSTER.awaitReady();
    }

    private void loseTheMajority() throws IOException, InterruptedException {
        int leader = CLUSTER.leader();
        int follower = CLUSTER.otherThan(leader);
        CLUSTER.kill(leader);
        CLUSTER.kill(follower);
        long from = nowMicros();
        Thread.sleep(3_000); // The client goes on sending meanwhile, and nothing may be accepted.
        Files.writeString(
                folder.resolve("outages.jsonl"),
                "{\"event\":\"outage\",\"t\":%d,\"until\":%d}\n".formatted(from, nowMicros()));
        CLUSTER.restart(leader, follower);
        awaitFills();
    }

    private void awaitFills() {
        long wanted = fills() + FILLS_IN_A_STEP;
        await().atMost(PATIENCE).pollInterval(Duration.ofMillis(500)).until(() -> {
            assertThat(outside.isAlive()).as(output()).isTrue();
            return fills() >= wanted;
        });
    }

    private static long fills() {
        return CLUSTER.info().venues().stream()
                .flatMap(venue -> CLUSTER.record(venue.name()).stream())
                .filter(line -> line.contains("\"event\":\"fill\""))
                .count();
    }

    private void startTrading() throws IOException {
        List<ClusterInfo.Router> routers = CLUSTER.info().routers();
        Files.writeString(folder.resolve("operator.key"), CLUSTER.info().operatorKey());
        start(List.of(
                "trade",
                "--seconds=3600",
                "--stop-file=stop",
                "--traders=4",
                "--per-sec=15",
                "--record=client.jsonl",
                "--operator-key-file=operator.key",
                "--url=" + routers.stream().map(ClusterInfo.Router::http).collect(joining(",")),
                "--fix="
                        + routers.stream()
                                .map(router -> "127.0.0.1:" + router.fixPort())
                                .collect(joining(","))));
    }

    private String check() throws IOException, InterruptedException {
        List<String> arguments =
                new ArrayList<>(List.of("check", "--untimed", "--record=client.jsonl", "--record=outages.jsonl"));
        for (ClusterInfo.Venue venue : CLUSTER.info().venues()) {
            arguments.add(Files.copy(Path.of(venue.record()), folder.resolve(venue.name() + ".jsonl"))
                    .toString());
        }
        start(arguments);
        return awaitSuccess();
    }

    private void start(List<String> arguments) throws IOException {
        Path built = Path.of("../outside/target").toAbsolutePath();
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(Jvms.FRUGAL);
        command.add("-cp");
        command.add(built.resolve("classes") + File.pathSeparator + Files.readString(built.resolve("classpath")));
        command.add("io.crossvenue.outside.Outside");
        command.addAll(arguments);
        outside = new ProcessBuilder(command)
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .redirectOutput(folder.resolve("output").toFile())
                .start();
    }

    private String awaitSuccess() throws IOException, InterruptedException {
        boolean ended = outside.waitFor(2 * PATIENCE.toSeconds(), TimeUnit.SECONDS);
        assertThat(ended && outside.exitValue() == 0)
                .as("In %s:%n%s", folder, output())
                .isTrue();
        return output();
    }

    private String output() throws IOException {
        return Files.readString(folder.resolve("output"));
    }

    private static long nowMicros() {
        return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    }
}
