package io.crossvenue.lab.load;

import io.crossvenue.lab.client.Dialer;
import io.crossvenue.lab.client.Probed;
import io.crossvenue.lab.client.ReplyListener;
import io.crossvenue.lab.client.TraderLine;
import io.crossvenue.lab.scenario.Scenario;
import io.crossvenue.lab.traffic.PlannedOrder;
import io.crossvenue.platform.Loop;
import io.crossvenue.platform.Network;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.PoolOptions;
import io.vertx.core.http.WebSocketClient;
import io.vertx.core.http.WebSocketClientOptions;
import io.vertx.core.net.PemTrustOptions;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reaches real routers over sockets. Build and use it on Vert.x's one event loop, which {@code loop} also is. */
final class RealDialer implements Dialer {
    private static final int CONNECT_TIMEOUT_MS = 2_000;
    private static final int SHARED_CONNECTIONS_MAX = 256;
    /** A trader who redials repeats every unanswered submit. With a TLS handshake for each, the load never catches up. */
    private static final int TRADER_CONNECTIONS_MAX = 4;

    /** The lowest numbers send hundreds of orders a second, which must not queue in the client. */
    private static final int BUSIEST_TRADER_EXTRA = 124;

    private static final int MESSAGE_BYTES_MAX = 16 << 20;

    private final Vertx vertx;
    private final Loop loop;
    private final Network network;
    private final List<String> keys;
    private final @Nullable PemTrustOptions trust;
    private final List<Remote> routers;
    private final Map<Integer, FixLine.Account> fixAccounts = new HashMap<>();

    RealDialer(
            Vertx vertx,
            Loop loop,
            Network network,
            List<LoadConfig.Router> routers,
            List<String> keys,
            @Nullable Path authority) {
        this.vertx = vertx;
        this.loop = loop;
        this.network = network;
        this.keys = keys;
        this.trust = authority == null ? null : new PemTrustOptions().addCertPath(authority.toString());
        this.routers = routers.stream()
                .map(router -> new Remote(
                        router,
                        streams(router),
                        calls(router, SHARED_CONNECTIONS_MAX),
                        calls(router, SHARED_CONNECTIONS_MAX),
                        calls(router, SHARED_CONNECTIONS_MAX)))
                .toList();
    }

    @Override
    public TraderLine open(int trader, int router, TraderLine.Resume resume, TraderLine.Listener listener) {
        Remote remote = routers.get(router);
        if (usesFix(trader)) {
            FixLine.Account account = fixAccounts.computeIfAbsent(
                    trader,
                    first -> new FixLine.Account(Scenario.traderName(trader), keys.get(trader), new FixBlotter()));
            return new FixLine(loop, network, remote.address.fix(), account, resume, listener);
        }
        return new HttpLine(
                loop,
                calls(remote.address, TRADER_CONNECTIONS_MAX + BUSIEST_TRADER_EXTRA / (1 + trader)),
                remote.streams,
                keys.get(trader),
                resume,
                listener);
    }

    @Override
    public String interfaceOf(int trader) {
        return usesFix(trader) ? "fix" : "http";
    }

    @Override
    public void submitAside(int router, PlannedOrder order, ReplyListener answer) {
        routers.get(router).aside.submit(keys.get(order.trader()), order, answer);
    }

    @Override
    public void readAside(int router, PlannedOrder order, String orderId, ReplyListener answer) {
        routers.get(router).aside.read(keys.get(order.trader()), orderId, answer);
    }

    @Override
    public void listOpenOrders(int router, int trader, Consumer<Boolean> answer) {
        routers.get(router).screens.listOpenOrders(keys.get(trader), answer);
    }

    @Override
    public void readBook(int router, int trader, String contract, Consumer<Boolean> answer) {
        routers.get(router).screens.readBook(keys.get(trader), contract, answer);
    }

    @Override
    public void probe(int router, Consumer<Probed> answer) {
        routers.get(router).probes.probe(answer);
    }

    /** A third of each router's traders. */
    private boolean usesFix(int trader) {
        return (trader / routers.size() + trader % routers.size()) % 3 == 2;
    }

    private HttpCalls calls(LoadConfig.Router router, int connectionsMax) {
        HttpClientOptions options = new HttpClientOptions()
                .setDefaultHost(router.http().getHost())
                .setDefaultPort(router.http().getPort())
                .setConnectTimeout(CONNECT_TIMEOUT_MS)
                .setKeepAliveTimeout(0)
                .setSsl(router.secure());
        if (trust != null) {
            options.setTrustOptions(trust);
        }
        PoolOptions pool = new PoolOptions().setHttp1MaxSize(connectionsMax).setCleanerPeriod(0);
        return new HttpCalls(loop, vertx.createHttpClient(options, pool));
    }

    private WebSocketClient streams(LoadConfig.Router router) {
        WebSocketClientOptions options = new WebSocketClientOptions()
                .setDefaultHost(router.http().getHost())
                .setDefaultPort(router.http().getPort())
                .setConnectTimeout(CONNECT_TIMEOUT_MS)
                .setMaxConnections(Integer.MAX_VALUE)
                .setMaxFrameSize(MESSAGE_BYTES_MAX)
                .setMaxMessageSize(MESSAGE_BYTES_MAX)
                .setSsl(router.secure());
        if (trust != null) {
            options.setTrustOptions(trust);
        }
        return vertx.createWebSocketClient(options);
    }

    /** The pools of calls are shared by all traders, and apart so that one kind of call never waits for another. */
    private record Remote(
            LoadConfig.Router address, WebSocketClient streams, HttpCalls aside, HttpCalls screens, HttpCalls probes) {}
}
