package io.crossvenue.server;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.client.ApiClient;
import io.crossvenue.client.HttpClients;
import io.crossvenue.config.ClusterInit;
import io.crossvenue.config.RouterConfig;
import io.crossvenue.platform.Address;
import io.crossvenue.platform.real.RealHost;
import io.crossvenue.replication.node.Replication;
import io.crossvenue.router.rehearsal.Rehearsal;
import io.crossvenue.router.rehearsal.StandIns;
import io.crossvenue.server.process.RouterProcess;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.http.WebSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Loads the classes that a router uses, so that the launcher can archive them. It is a process of its own, which reads
 * no real configuration, dials only its own ports on loopback, and leaves files only in the folder that it is given.
 */
public final class ClassTour {
    private static final String CLUSTER = """
            routers: [{peer: "%s", http: "%s", fix: "%s", dataDir: data}]
            venues: {stand-in: {orders: "%s", feed: "%s", tls: false, finality: ordered, fee: {}}}
            tls: true
            contracts: [C0]
            """;

    private static final String ORDER = """
            {"clientOrderId": "tour", "contract": "C0", "side": "buy", "size": 1, "limit": "0.50", "timeInForce": "gtc"}
            """;

    /** Enough for the methods that each order calls to reach the optimising compiler. */
    private static final int ROUNDS_FOR_PROFILES = 10;

    private ClassTour() {}

    /** Takes the folder, and then {@code --profiles} if the archive is to hold those too. */
    public static void main(String[] args) throws IOException, InterruptedException {
        run(Path.of(args[0]));
        for (int round = 0; args.length > 1 && round < ROUNDS_FOR_PROFILES; round++) {
            new Rehearsal().run(() -> {});
        }
        System.exit(0);
    }

    /** Returns the order that it placed and cancelled. */
    static JsonNode run(Path folder) throws IOException, InterruptedException {
        List<Address> ports = freePorts(5);
        Path file = Files.writeString(folder.resolve("cluster.yaml"), CLUSTER.formatted(ports.toArray()));
        Crossvenue.commandLine().parseArgs("router", "--config", file.toString());
        RouterConfig config = RouterConfig.read(file);
        var created = ClusterInit.inPlace(config);
        try (RealHost host = new RealHost()) {
            StandIns.serve(host, ports.get(3), ports.get(4));
            try (RouterProcess unused = RouterProcess.start(file, 0)) {
                new Rehearsal().run(() -> {});
                Path authority = Objects.requireNonNull(config.credentials().authority());
                JsonNode order = trade(new ApiClient(List.of(config.httpUrl(0)), created.operatorKey(), authority));
                FixTour.trade(HttpClients.trusting(authority), ports.get(2), "operator", created.operatorKey());
                return order;
            } finally {
                Replication.deleteWitnesses(host.memory(), config.witnessDir(), created.identity());
            }
        }
    }

    private static JsonNode trade(ApiClient api) throws IOException, InterruptedException {
        api.get("/v1/status");
        api.get("/v1/admin/health");
        WebSocket stream = api.openSocket("/v1/stream?live=true", new WebSocket.Listener() {})
                .join();
        JsonNode order = api.call("POST", "/v1/orders", ApiClient.JSON.readTree(ORDER));
        String path = "/v1/orders/" + order.path("orderId").asText();
        api.call("DELETE", path, null);
        api.get("/v1/orders");
        JsonNode ended = api.get(path);
        stream.abort();
        return ended;
    }

    /** Each is held until the last has been chosen, so they differ. */
    private static List<Address> freePorts(int count) throws IOException {
        try (ServerSocket socket = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
            List<Address> ports = count == 1 ? new ArrayList<>() : freePorts(count - 1);
            ports.add(new Address(socket.getInetAddress().getHostAddress(), socket.getLocalPort()));
            return ports;
        }
    }
}
