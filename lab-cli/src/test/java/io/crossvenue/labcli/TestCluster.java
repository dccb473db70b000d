package io.crossvenue.labcli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.client.ApiClient;
import io.crossvenue.core.order.OrderIds;
import io.crossvenue.lab.cluster.ClusterInfo;
import io.crossvenue.lab.cluster.Folders;
import io.crossvenue.lab.cluster.Jvms;
import io.crossvenue.lab.cluster.LocalCluster;
import io.crossvenue.lab.scenario.ScenarioFile;
import io.crossvenue.server.Crossvenue;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * Three real routers and three real venues for the tests of one class: declare it as a static field with
 * {@code @RegisterExtension}. The market is still and faultless, so books are empty until {@link #setBook}. There are
 * traders T0 to T5, contracts C0 to C19, and the venues alder, birch and cedar with their usual fees and delays.
 */
public final class TestCluster implements BeforeAllCallback, AfterEachCallback, AfterAllCallback {
    public static final String STILL_MARKET = """
            traders: 6
            contracts: 20
            market: {updatesPerSec: 0}
            faults: null
            venues: {dogwood: null, elm: null, fir: null}
            """;

    private static final int LOG_LINES_SHOWN = 60;

    /** Routers wait for an operator after 30 s without a majority. They count from their last contact, which is a little earlier. */
    private static final Duration LONG_OUTAGE = Duration.ofSeconds(25);

    private final List<String> sets;
    private final Set<Integer> down = new HashSet<>();

    /** When a majority was first killed or paused, since the routers were last ready. */
    private Instant majorityLostAt = Instant.MAX;

    private Path dir;
    private LocalCluster cluster;

    /** Each of {@code sets} changes a key of the scenario, as {@code --set} does. */
    public TestCluster(String... sets) {
        this.sets = List.of(sets);
    }

    @Override
    public void beforeAll(ExtensionContext context) throws IOException {
        dir = Files.createTempDirectory("crossvenue-test");
        cluster = new LocalCluster(
                ScenarioFile.parse(STILL_MARKET, "test", sets), dir, Jvms.frugal(Crossvenue.class.getName()), false);
        cluster.start();
    }

    /** The folder is deleted with the cluster, so a failure shows how each router's log ends. */
    @Override
    public void afterEach(ExtensionContext context) throws IOException {
        if (context.getExecutionException().isEmpty()) {
            return;
        }
        try (DirectoryStream<Path> logs = Files.newDirectoryStream(dir.resolve("logs"), "router*.log")) {
            for (Path log : logs) {
                List<String> lines = Files.readAllLines(log, StandardCharsets.ISO_8859_1);
                lines.stream()
                        .skip(Math.max(0, lines.size() - LOG_LINES_SHOWN))
                        .forEach(line -> System.out.println(log.getFileName() + ": " + line));
            }
        }
    }

    @Override
    public void afterAll(ExtensionContext context) {
        if (cluster != null) {
            cluster.close();
        }
        Folders.delete(dir);
    }

    /** What {@code cluster.json} holds, with today's process ids. */
    public ClusterInfo info() {
        return cluster.info();
    }

    /** The path of {@code cluster.json}. */
    public Path file() {
        return cluster.infoFile();
    }

    public String key(int trader) {
        return info().traders().get(trader).key();
    }

    public int leader() {
        return cluster.leader();
    }

    public int follower() {
        return cluster.follower();
    }

    /** The next router after this one. {@link #leader} and {@link #follower} can name the same, if an election comes between them. */
    public int otherThan(int router) {
        return (router + 1) % info().routers().size();
    }

    public void kill(int router) {
        noteDown(router);
        cluster.router(router).kill();
    }

    private void noteDown(int router) {
        down.add(router);
        if (down.size() > cluster.scenario().cluster().replicasOfEachShard() / 2
                && majorityLostAt.equals(Instant.MAX)) {
            majorityLostAt = Instant.now();
        }
    }

    /** Leaves a router that is down as a restart of its machine would. */
    public void reboot(int router) {
        cluster.deleteWitnessesOf(router);
    }

    public void pause(int router, boolean on) {
        if (on) {
            noteDown(router);
        } else {
            down.remove(router);
        }
        cluster.router(router).pause(on);
        // One thread takes the signal and stops the rest, which on a crowded machine can go on serving for a while.
        Path threads = Path.of("/proc", Long.toString(cluster.router(router).pid()), "task");
        while (on && Files.isDirectory(threads) && !allStopped(threads)) {
            LockSupport.parkNanos(1_000_000);
        }
    }

    private static boolean allStopped(Path threads) {
        try (Stream<Path> all = Files.list(threads)) {
            for (Path thread : all.toList()) {
                if (!Files.readString(thread.resolve("stat")).matches("(?s).*\\) [TZ] .*")) {
                    return false;
                }
            }
            return true;
        } catch (IOException threadEnded) {
            return false;
        }
    }

    /** Starts these routers, and returns once every running router is ready. */
    public void restart(int... routers) {
        for (int router : routers) {
            cluster.router(router).start();
            down.remove(router);
        }
        awaitReady();
    }

    /** Returns once every running router is ready, and the leader is in contact with every venue. It fails if they ask for an operator without cause. */
    public void awaitReady() {
        cluster.awaitReady(() -> assertThat(majorityLostAt)
                .as("the routers wait for 'admin reopen', which only a long loss of the majority explains")
                .isBefore(Instant.now().minus(LONG_OUTAGE)));
        majorityLostAt = Instant.MAX;
    }

    /** Levels are written as {@code "0.50 60, 0.51 40"}. The routers see them a few milliseconds later. */
    public void setBook(String venue, String contract, String bids, String asks) {
        control(venue, "PUT", "/book/" + contract, Map.of("bids", levels(bids), "asks", levels(asks)));
    }

    /** Calls a venue's control API. */
    public void control(String venue, String method, String path, Object body) {
        cluster.calls().call(method, venue(venue).control() + path, null, body);
    }

    /** Calls a router's HTTP API. Any answer but a 2xx is an {@link IllegalStateException} that shows it. */
    public JsonNode call(int router, String method, String path, String key, Object body) {
        return cluster.calls().call(method, info().routers().get(router).http() + path, key, body);
    }

    /** The lines of a venue's own record. */
    public List<String> record(String venue) {
        try {
            return Files.readAllLines(Path.of(venue(venue).record()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The orders that have a child in a book, by the venues' own records. */
    public List<String> restingOrders() {
        Set<String> children = new HashSet<>();
        for (ClusterInfo.Venue venue : info().venues()) {
            // The last line may be half written.
            for (JsonNode event : record(venue.name()).stream()
                    .filter(line -> line.endsWith("}"))
                    .map(TestCluster::json)
                    .toList()) {
                switch (event.path("event").asText()) {
                    case "rest" -> children.add(event.path("id").asText());
                    case "done" -> children.remove(event.path("id").asText());
                    default -> {}
                }
            }
        }
        return children.stream().map(OrderIds::parentOf).toList();
    }

    private static JsonNode json(String line) {
        try {
            return ApiClient.JSON.readTree(line);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private ClusterInfo.Venue venue(String name) {
        return info().venues().stream()
                .filter(venue -> venue.name().equals(name))
                .findFirst()
                .orElseThrow();
    }

    private static List<List<Object>> levels(String text) {
        return Stream.of(text.split(", *"))
                .filter(level -> !level.isBlank())
                .map(level -> level.split(" +"))
                .map(level -> List.<Object>of(level[0], Long.parseLong(level[1])))
                .toList();
    }
}
