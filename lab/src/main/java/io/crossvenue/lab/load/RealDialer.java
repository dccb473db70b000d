package io.crossvenue.lab.load;

import io.crossvenue.lab.client.Dialer;
import io.crossvenue.lab.client.Probed;
import io.crossvenue.lab.client.ReplyListener;
import io.crossvenue.lab.client.TraderLine;
import io.crossvenue.lab.scenario.Scenario;
import io.crossvenue.lab.traffic.PlannedOrder;
import io.crossvenue.platform.Loop;
import io.crossvenue.platform.Network;
import io.crossvenue.platform.Tls;
import io.crossvenue.platform.real.RealHost;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Reaches real routers over sockets. Use it only on its loop. */
final class RealDialer implements Dialer {
    private static final int SHARED_CONNECTIONS_MAX = 256;
    /** A trader who redials repeats every unanswered submit. With a TLS handshake for each, the load never catches up. */
    private static final int TRADER_CONNECTIONS_MAX = 4;

    /** The lowest numbers send hundreds of orders a second, which must not queue in the client. */
    private static final int BUSIEST_TRADER_EXTRA = 124;

    private final Loop loop;
    private final Network network;
    private final List<String> keys;
    private final List<Remote> routers;
    private final Map<Integer, FixLine.Account> fixAccounts = new HashMap<>();

    /** {@code authority} is the certificate to trust, if the routers use TLS. */
    RealDialer(RealHost host, Loop loop, List<LoadConfig.Router> routers, List<String> keys, @Nullable Path authority)
            throws SSLException {
        this.loop = loop;
        this.keys = keys;
        network = host.network(
                authority != null && routers.get(0).secure() ? new Tls(authority, null, null, false) : null);
        SslContext tls = authority == null
                ? null
                : SslContextBuilder.forClient()
                        .sslProvider(SslProvider.JDK)
                        .endpointIdentificationAlgorithm("HTTPS")
                        .trustManager(authority.toFile())
                        .build();
        this.routers = routers.stream()
                .map(router -> {
                    HttpSockets sockets =
                            new HttpSockets(loop, host.newClient(loop), router.http(), router.secure() ? tls : null);
                    return new Remote(
                            router,
                            sockets,
                            new HttpCalls(sockets, SHARED_CONNECTIONS_MAX),
                            new HttpCalls(sockets, SHARED_CONNECTIONS_MAX),
                            new HttpCalls(sockets, SHARED_CONNECTIONS_MAX));
                })
                .toList();
    }

    /** See {@link HttpSockets#dialAsFloor}. */
    void dialAsFloor(int floor) {
        routers.forEach(router -> router.sockets.dialAsFloor(floor));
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
                remote.sockets,
                TRADER_CONNECTIONS_MAX + BUSIEST_TRADER_EXTRA / (1 + trader),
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

    /** The pools of calls are shared by a floor's traders, and apart so that one kind of call never waits for another. */
    private record Remote(
            LoadConfig.Router address, HttpSockets sockets, HttpCalls aside, HttpCalls screens, HttpCalls probes) {}
}
