package io.crossvenue.lab.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.lab.scenario.Scenario;
import io.crossvenue.platform.real.RealHost;
import io.crossvenue.replication.node.Replication;
import io.crossvenue.venue.config.VenueConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A scenario's routers and venues on this machine, each its own process. Any thread may close it, at any time. */
public final class LocalCluster implements AutoCloseable {
    private static final Duration START_WITHIN = Duration.ofMinutes(3);
    private static final Duration STOP_WITHIN = Duration.ofSeconds(5);
    private static final Duration POLL = Duration.ofMillis(100);
    private static final long STATUS_WITHIN_MS = 1_000;
    private static final int LAUNCHES_MAX = 3;
    private static final String PLACEMENT = "/v1/admin/placement";

    private final Scenario scenario;
    private final Jvms jvms;
    private final ClusterFolder folder;
    private final Ports ports;
    private final List<ClusterProcess> routers = new CopyOnWriteArrayList<>();
    private final List<ClusterProcess> venues = new CopyOnWriteArrayList<>();
    private final List<ClusterProcess> loads = new CopyOnWriteArrayList<>();
    private volatile @Nullable ScenarioConfigs configs;
    private volatile JsonCalls calls = new JsonCalls();
    private volatile boolean closed;

    /** Takes the folder, and starts nothing yet. {@code afresh} replaces an earlier run, and never resumes. */
    public LocalCluster(Scenario scenario, Path dir, Jvms jvms, boolean afresh) throws IOException {
        this.scenario = scenario;
        this.jvms = jvms;
        folder = new ClusterFolder(dir, afresh);
        ports = new Ports(folder.root().toString());
    }

    /** Returns once orders are accepted, and {@code cluster.json} is written. */
    public void start() throws IOException {
        start(System.currentTimeMillis() * 1000);
    }

    void start(long pricesStartMicros) throws IOException {
        for (int launches = 1; ; launches++) {
            launch(pricesStartMicros);
            try {
                awaitReady();
                operator().listOnOwnShards(scenario);
                awaitReady();
                break;
            } catch (ClusterProcess.PortTakenException taken) {
                // A port cannot be handed to a process, so any program may take it between our choice and its use.
                if (launches == LAUNCHES_MAX) {
                    throw taken;
                }
                forgetProcesses();
            }
        }
        synchronized (this) {
            checkOpen();
            Folders.writePrivately(
                    folder.info(), JsonCalls.JSON.valueToTree(info()).toPrettyString() + "\n");
        }
    }

    private synchronized void launch(long pricesStartMicros) throws IOException {
        checkOpen();
        ScenarioConfigs written = ScenarioConfigs.write(scenario, folder, ports, pricesStartMicros);
        configs = written;
        Path authority = authority();
        if (authority != null) {
            calls = new JsonCalls(authority);
        }
        int count = scenario.cluster().routers();
        for (int id = 0; id < count; id++) {
            routers.add(member("router-" + id, jvms.router(id, count, folder.scratch(), written.routersFile()), false));
        }
        for (String name : scenario.venueNames()) {
            List<String> arguments =
                    List.of("--config", ScenarioConfigs.venueFile(folder, name).toString());
            venues.add(member("venue-" + name, jvms.other("venue", count, folder.scratch(), arguments), false));
        }
        venues.forEach(ClusterProcess::start);
        routers.forEach(ClusterProcess::start);
    }

    private synchronized void forgetProcesses() {
        ClusterProcess.retire(processes(), STOP_WITHIN);
        routers.clear();
        venues.clear();
    }

    synchronized ClusterProcess startLoad(String name, List<String> arguments) {
        checkOpen();
        ClusterProcess load = member(name, jvms.other("load", routers.size(), folder.scratch(), arguments), true);
        loads.add(load);
        load.start();
        return load;
    }

    /** Waits until every running router is caught up and serving, and every shard is in contact with every venue. It gives the word that a long outage needs. */
    public void awaitReady() {
        awaitReady(() -> {});
    }

    /** The same, with a check that can throw to withhold that word. */
    public void awaitReady(Runnable beforeReopening) {
        if (poll(START_WITHIN, () -> {
                    List<JsonNode> statuses = statuses();
                    if (statuses.stream().anyMatch(LocalCluster::asksForReopen)) {
                        beforeReopening.run();
                        reopenIfAsked(statuses);
                    }
                    return Optional.of(statuses).filter(this::allReady);
                })
                .isEmpty()) {
            throw gaveUpOn("the routers to be ready");
        }
    }

    /** The router that leads the shard of C0 now, once one does. */
    public int leader() {
        return holderOf("leader", START_WITHIN).orElseThrow(() -> gaveUpOn("a leader"));
    }

    public int follower() {
        return holderOf("follower", START_WITHIN).orElseThrow(() -> gaveUpOn("a follower"));
    }

    public ClusterProcess router(int id) {
        return routers.get(id);
    }

    public JsonCalls calls() {
        return calls;
    }

    public Scenario scenario() {
        return scenario;
    }

    public Path infoFile() {
        return folder.info();
    }

    public ClusterInfo info() {
        ScenarioConfigs plan = configs();
        List<ClusterInfo.Venue> venueInfo = new ArrayList<>();
        for (VenueConfig venue : plan.venues()) {
            long pid = venues.get(venue.venueIndex()).pid();
            venueInfo.add(new ClusterInfo.Venue(
                    venue.name(), "http://" + venue.control(), venue.record().toString(), pid));
        }
        return new ClusterInfo(
                IntStream.range(0, routers.size())
                        .mapToObj(id -> new ClusterInfo.Router(
                                id,
                                url(id),
                                plan.routers().routers().get(id).fix().port(),
                                router(id).pid(),
                                folder.dataDir(id).toString(),
                                router(id).command()))
                        .toList(),
                venueInfo,
                IntStream.range(0, scenario.traders())
                        .mapToObj(trader -> new ClusterInfo.Trader(
                                Scenario.traderName(trader), plan.keys().get(trader)))
                        .toList(),
                operatorKey());
    }

    @Override
    public synchronized void close() {
        if (closed) {
            return;
        }
        closed = true;
        ClusterProcess.retire(loads, STOP_WITHIN);
        ClusterProcess.retire(routers, STOP_WITHIN);
        ClusterProcess.retire(venues, STOP_WITHIN);
        try (folder;
                ports;
                RealHost host = new RealHost()) {
            ScenarioConfigs plan = configs;
            if (plan != null) {
                Replication.deleteWitnesses(
                        host.memory(),
                        plan.routers().witnessDir(),
                        plan.created().identity());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Throws if a router or venue has ended without being told to. */
    void checkNoneCrashed() {
        checkOpen();
        routers.forEach(ClusterProcess::checkNotCrashed);
        venues.forEach(ClusterProcess::checkNotCrashed);
    }

    /** Of those routers that answer promptly. */
    List<JsonNode> statuses() {
        return IntStream.range(0, routers.size())
                .filter(id -> router(id).canAnswer())
                .mapToObj(id -> calls.start("GET", url(id) + "/v1/status", null, null)
                        .orTimeout(STATUS_WITHIN_MS, TimeUnit.MILLISECONDS)
                        .handle((status, failure) -> Optional.ofNullable(status)))
                .toList()
                .stream()
                .flatMap(status -> status.join().stream())
                .toList();
    }

    /** Plays the operator who runs {@code admin reopen}, if one of these statuses asks for that. Returns whether one did. */
    boolean reopenIfAsked(List<JsonNode> statuses) {
        Optional<JsonNode> asking =
                statuses.stream().filter(LocalCluster::asksForReopen).findFirst();
        asking.ifPresent(status -> calls.start(
                        "POST", url(status.path("id").asInt()) + "/v1/admin/reopen", operatorKey(), null)
                .orTimeout(STATUS_WITHIN_MS, TimeUnit.MILLISECONDS)
                .exceptionally(askedAgainNextTime -> null)
                .join());
        return asking.isPresent();
    }

    private static boolean asksForReopen(JsonNode status) {
        return status.path("awaitsReopen").asBoolean();
    }

    String url(int router) {
        return configs().routers().httpUrl(router);
    }

    String peerOfAdded(int router) {
        return configs().routers().peerOfAdded(router);
    }

    ScenarioOperator operator() {
        return new ScenarioOperator(
                calls, IntStream.range(0, routers.size()).mapToObj(this::url).toList(), operatorKey());
    }

    String operatorKey() {
        return configs().created().operatorKey();
    }

    /** Leaves a router that is down as a restart of its machine would. */
    public void deleteWitnessesOf(int router) {
        try (RealHost host = new RealHost()) {
            Replication.deleteWitnesses(
                    host.memory(), witnessDir(), configs().created().identity(), router);
        }
    }

    /** The certificate that clients must trust, if the routers use TLS. */
    @Nullable
    Path authority() {
        return scenario.cluster().tls() ? configs().routers().credentials().authority() : null;
    }

    /** Routers, then venues, then loads. */
    List<ClusterProcess> processes() {
        return Stream.of(routers, venues, loads).flatMap(List::stream).toList();
    }

    Path witnessDir() {
        return configs().routers().witnessDir();
    }

    ClusterFolder folder() {
        return folder;
    }

    private int shardCount(int router) {
        return calls.call("GET", url(router) + PLACEMENT, operatorKey(), null)
                .path("shards")
                .size();
    }

    private boolean allReady(List<JsonNode> statuses) {
        return !statuses.isEmpty()
                && statuses.size()
                        == routers.stream().filter(ClusterProcess::canAnswer).count()
                && statuses.stream()
                        .allMatch(status -> status.path("ready").asBoolean()
                                && status.path("serving").asBoolean())
                && venuesInContact(statuses.get(0).path("id").asInt());
    }

    private boolean venuesInContact(int router) {
        try {
            JsonNode health = calls.call("GET", url(router) + "/v1/admin/health", operatorKey(), null);
            long inContact = health.path("shards")
                    .valueStream()
                    .flatMap(shard -> shard.path("venues").valueStream())
                    .filter(venue -> venue.path("loggedOn").asBoolean()
                            && venue.path("feedLive").asBoolean())
                    .count();
            return inContact == (long) shardCount(router) * venues.size();
        } catch (IllegalStateException | UncheckedIOException notYet) {
            return false;
        }
    }

    /** The router with this role in the shard of C0, if there is one within the time. */
    Optional<Integer> holderOf(String role, Duration patience) {
        int shard = scenario.shardOf(Scenario.contractName(0));
        return poll(
                patience,
                () -> statuses().stream()
                        .flatMap(status -> status.path("shards").valueStream())
                        .filter(replica -> replica.path("shard").asInt() == shard
                                && replica.path("role").asText().equals(role))
                        .max(Comparator.comparingLong(
                                replica -> replica.path("term").asLong()))
                        .map(replica -> replica.path("router").asInt()));
    }

    private <T> Optional<T> poll(Duration patience, Supplier<Optional<T>> look) {
        long deadline = System.nanoTime() + patience.toNanos();
        while (true) {
            checkNoneCrashed();
            Optional<T> found = look.get();
            if (found.isPresent() || System.nanoTime() - deadline >= 0) {
                return found;
            }
            LockSupport.parkNanos(POLL.toNanos());
        }
    }

    private IllegalStateException gaveUpOn(String what) {
        return new IllegalStateException("gave up waiting for " + what + "; the routers say " + statuses());
    }

    private ClusterProcess member(String name, List<String> command, boolean piped) {
        return new ClusterProcess(name, command, folder.log(name), piped);
    }

    void writeLoadConfig() throws IOException {
        configs().writeLoadConfig(folder);
    }

    private ScenarioConfigs configs() {
        return Objects.requireNonNull(configs, "the cluster has not been started");
    }

    private void checkOpen() {
        if (closed) {
            throw new IllegalStateException("the cluster was stopped");
        }
    }
}
