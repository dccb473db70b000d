package io.crossvenue.api.fix;

import io.crossvenue.api.ApiThread;
import io.crossvenue.api.ByteBudget;
import io.crossvenue.api.StreamBacklog;
import io.crossvenue.platform.Address;
import io.crossvenue.platform.Connection;
import io.crossvenue.platform.Host;
import io.crossvenue.platform.Loop;
import io.crossvenue.platform.Network;
import io.crossvenue.platform.Tls;
import io.crossvenue.router.front.Front;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The traders' FIX 4.4 port. It deals connections out to the API's loops, so that an order goes from its socket to the
 * {@link Front} on one thread.
 */
public final class FixAcceptor implements AutoCloseable {
    private final Host host;
    private final List<FixConnections> threads;
    private final ConnectionCounts counts;
    private final RandomGenerator random;
    private final FixPort port;
    private int nextThread;

    private FixAcceptor(Host host, List<ApiThread> apiThreads, Address address, @Nullable Tls tls, int connectionsMax) {
        this.host = host;
        counts = new ConnectionCounts(connectionsMax);
        random = host.newRandom();
        ByteBudget unreadOrders = StreamBacklog.newBudget();
        FollowedOrders followed = new FollowedOrders(host.heapBytes());
        threads = apiThreads.stream()
                .map(apiThread -> new FixConnections(
                        host, apiThread, unreadOrders, followed, new SessionBudget(host, apiThreads.size())))
                .toList();
        Network network = host.network(tls);
        List<Loop> loops = apiThreads.stream().map(ApiThread::loop).toList();
        port = new FixPort(host, apiThreads.get(0), address, at -> network.listen(loops, at, Door::new));
        threads.forEach(connections -> connections.apiThread.loop().execute(() -> connections.open(port)));
    }

    /** Binds before it returns. Call it from outside any loop. */
    public static FixAcceptor start(
            Host host, List<ApiThread> apiThreads, Address address, @Nullable Tls tls, int connectionsMax) {
        return new FixAcceptor(host, apiThreads, address, tls, connectionsMax);
    }

    public Address address() {
        return port.address();
    }

    /** How many sessions are logged on. Any thread may ask. */
    public int sessions() {
        return counts.sessions();
    }

    /** Stops listening, and has each loop log its traders out. */
    @Override
    public void close() {
        port.stop();
        threads.forEach(connections -> connections
                .apiThread
                .loop()
                .execute(() -> connections.empty("this router is stopping; connect to another")));
    }

    private synchronized FixConnections nextThread() {
        FixConnections connections = threads.get(nextThread);
        nextThread = (nextThread + 1) % threads.size();
        return connections;
    }

    private synchronized long newConnectionId() {
        return random.nextLong() | 1;
    }

    /** Passes a new connection on, before any of its bytes. */
    private final class Door implements Connection.Handler {
        @Override
        public void opened(Connection connection) {
            FixConnections connections = nextThread();
            ClientConnection client = new ClientConnection(
                    host, connections, counts, newConnectionId(), connection.remoteAddress(), left -> {
                        connections.clients.remove(left);
                        counts.removeConnection(left.evict());
                    });
            if (!counts.addConnection(client.evict())) {
                host.count(FixEvent.CONNECTION_REFUSED);
                connection.close();
                return;
            }
            connections.apiThread.loop().execute(() -> connections.clients.add(client));
            connection.moveTo(connections.apiThread.loop(), client.session());
        }

        @Override
        public void received(ByteBuffer bytes) {}

        @Override
        public void closed(String why) {}
    }
}
