package io.crossvenue.api.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.crossvenue.api.ApiThread;
import io.crossvenue.api.audit.AuditEntry;
import io.crossvenue.api.audit.AuditTrail;
import io.crossvenue.api.metrics.Metrics;
import io.crossvenue.config.Keys;
import io.crossvenue.core.venue.Guarantees;
import io.crossvenue.platform.Address;
import io.crossvenue.platform.Loop;
import io.crossvenue.platform.Tls;
import io.crossvenue.platform.real.RealHost;
import io.crossvenue.platform.real.TlsProvider;
import io.crossvenue.replication.Membership;
import io.crossvenue.replication.Placement;
import io.crossvenue.replication.placement.PlacementKeeper;
import io.crossvenue.replication.placement.Zones;
import io.crossvenue.router.front.Front;
import io.crossvenue.router.venues.PullReport;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** The real HTTP server on a free port, in front of a scripted cluster. */
final class TestServer implements LocalRouter, AutoCloseable {
    static final ObjectMapper JSON = new ObjectMapper();
    static final String ORDER =
            "{\"clientOrderId\":\"a\",\"contract\":\"C0\",\"side\":\"buy\",\"size\":100,\"limit\":\"0.53\",\"timeInForce\":\"ioc\"}";
    static final String RESCUE_KEY = "rescue-key-for-tests";
    static final String PEER = "http://127.0.0.1:8101";

    final ScriptedFront front = new ScriptedFront();
    final HttpClient client = HttpClient.newHttpClient();
    final List<Integer> vouchedWithout = new CopyOnWriteArrayList<>();
    /** Old placements that a router which was paused still has when a command comes. */
    final List<Placement> heardFirst = new CopyOnWriteArrayList<>();

    volatile AuditTrail trail = AuditTrail.NONE;
    volatile List<Front.ReplicaView> replicas = List.of();
    volatile EventLoop eventLoop;
    volatile Guarantees guarantees = Guarantees.ALL;
    private volatile Placement placement = new Membership(
                    0, List.of(new Address("a", 1), new Address("b", 1), new Address("c", 1)), 1, 3)
            .firstPlacement();
    private final RealHost host = new RealHost();
    private final Metrics metrics = new Metrics(host::counts);
    private final HttpApi api;

    TestServer() {
        this(Capacity.standard(1_000));
    }

    TestServer(Capacity capacity) {
        this(capacity, null);
    }

    TestServer(Capacity capacity, Tls tls) {
        api = new HttpApi(
                new Address("127.0.0.1", 0),
                tls == null ? null : host.newTlsPort(tls),
                1,
                new HttpApi.Parts(host, this::apiThread, this, capacity, metrics));
        api.open();
    }

    private ApiThread apiThread(EventLoop loop) {
        eventLoop = eventLoop == null ? loop : eventLoop;
        return new ApiThread(host.adopt(loop), front, host.newRandom()).with(new AuditTrail() {
            @Override
            public void add(AuditEntry entry) {
                trail.add(entry);
            }

            @Override
            public void drop(AuditEntry entry) {
                trail.drop(entry);
            }

            @Override
            public Consumer<AuditEntry> open(AuditEntry unfinished) {
                return trail.open(unfinished);
            }
        });
    }

    static JsonNode json(HttpResponse<String> answer) throws IOException {
        return JSON.readTree(answer.body());
    }

    int port() {
        return api.port();
    }

    HttpRequest.Builder request(String method, String path, String key, String body) {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port() + path))
                .method(method, HttpRequest.BodyPublishers.ofString(body));
        return key == null ? request : request.header("Authorization", "Bearer " + key);
    }

    CompletableFuture<HttpResponse<String>> send(HttpRequest.Builder request) {
        return client.sendAsync(request.timeout(Duration.ofSeconds(30)).build(), HttpResponse.BodyHandlers.ofString());
    }

    HttpResponse<String> call(String method, String path, String key, String body) {
        return send(request(method, path, key, body)).join();
    }

    HttpResponse<String> get(String path, String key) {
        return call("GET", path, key, "");
    }

    /** A connection that has sent this, and reads only when the test does. */
    Socket raw(String request) throws IOException {
        Socket socket = new Socket();
        socket.setReceiveBufferSize(4_096);
        socket.setSoTimeout(30_000);
        socket.connect(address());
        socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
        return socket;
    }

    InetSocketAddress address() {
        return new InetSocketAddress(InetAddress.getLoopbackAddress(), port());
    }

    Loop loop() {
        return api.apiThreads().get(0).loop();
    }

    void closePort() {
        api.close();
    }

    void onLoop(Runnable task) {
        CompletableFuture.runAsync(task, loop()).join();
    }

    @Override
    public int id() {
        return 0;
    }

    @Override
    public Guarantees guarantees(String venue) {
        return guarantees;
    }

    @Override
    public Map<Integer, String> urls() {
        return Map.of(1, PEER);
    }

    @Override
    public TlsProvider tlsProvider() {
        return null;
    }

    @Override
    public CompletableFuture<List<Front.ReplicaView>> replicas() {
        return CompletableFuture.completedFuture(replicas);
    }

    @Override
    public boolean isRescueKey(String hash) {
        return Keys.hash(RESCUE_KEY).equals(hash);
    }

    @Override
    public String rescueOptions() {
        return "--key-file rescue.key";
    }

    @Override
    public CompletableFuture<PlacementKeeper.Progress> placement() {
        return CompletableFuture.completedFuture(
                new PlacementKeeper.Progress(placement, List.of(placement.isMoving() ? "its turn" : "")));
    }

    @Override
    public CompletableFuture<PlacementKeeper.Progress> changePlacement(UnaryOperator<Placement> command) {
        try {
            Placement wanted = Stream.concat(heardFirst.stream(), Stream.of(placement))
                    .map(command)
                    .toList()
                    .get(heardFirst.size());
            placement = new Placement(System.currentTimeMillis(), wanted.routers(), wanted.shards());
        } catch (IllegalArgumentException e) {
            return CompletableFuture.failedFuture(e);
        }
        return placement();
    }

    @Override
    public List<String> zoneWarnings() {
        return Zones.warnings(placement);
    }

    @Override
    public boolean hears(int router) {
        return true;
    }

    @Override
    public void handOverTo(int successor) {
        handOver();
    }

    @Override
    public void handOver() {}

    @Override
    public CompletableFuture<Void> vouchWithout(int router) {
        vouchedWithout.add(router);
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public CompletableFuture<PullReport> pull(String operator) {
        throw new AssertionError("these tests have no venues to pull from");
    }

    @Override
    public CompletableFuture<PullReport> pullReport() {
        return CompletableFuture.completedFuture(new PullReport(List.of(), true, PullReport.Stop.NOT_YET));
    }

    @Override
    public FaultHooks faultHooks() {
        return null;
    }

    @Override
    public void close() {
        api.close();
        metrics.close();
        host.close();
    }
}
