package io.crossvenue.platform.sockets;

import io.crossvenue.platform.Address;
import io.crossvenue.platform.Connection;
import io.crossvenue.platform.Host;
import io.crossvenue.platform.Loop;
import io.crossvenue.platform.Network;
import io.crossvenue.platform.Tls;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Makes loops whose sockets can move to a second thread, and the networks for those sockets. Any thread may call it. */
public final class SocketThreads {
    private final Host host;
    private final Rule rule;
    private final Map<Loop, SocketThread> byOwner = new ConcurrentHashMap<>();

    /**
     * When a loop's sockets move. Each message then wakes two threads, so it pays only on a loop that is nearly full.
     *
     * @param fullShare they leave once the loop has computed for this share of the time between two looks
     * @param calmShare they return once it has computed for less than this at ten looks in a row
     */
    public record Rule(double fullShare, double calmShare, long lookEveryNs) {
        public static final Rule DEFAULT = new Rule(0.95, 0.8, 100_000_000);

        public Rule {
            if (lookEveryNs <= 0) {
                throw new IllegalArgumentException("the time between two looks at a loop must be positive");
            }
        }
    }

    public SocketThreads(Host host, Rule rule) {
        this.host = host;
        this.rule = rule;
    }

    /** Its second thread starts when it is first needed. */
    public Loop newLoop(String name) {
        Loop owner = host.newLoop(name);
        SocketThread thread = new SocketThread(host, owner, "sockets-" + name, rule);
        byOwner.put(owner, thread);
        owner.execute(thread::lookLater);
        return owner;
    }

    /** Its connections on other loops behave as the host's own do. */
    public Network network(@Nullable Tls tls) {
        Network real = host.network(tls);
        return new Network() {
            @Override
            public Listener listen(Loop loop, Address address, Supplier<Connection.Handler> handlers) {
                return real.listen(loop, address, () -> new RoamingConnection(byOwner::get, loop, handlers.get()));
            }

            @Override
            public void connect(Loop loop, Address address, Connection.Handler handler) {
                real.connect(loop, address, new RoamingConnection(byOwner::get, loop, handler));
            }
        };
    }
}
