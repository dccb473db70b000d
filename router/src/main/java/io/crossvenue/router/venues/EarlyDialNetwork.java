package io.crossvenue.router.venues;

import io.crossvenue.core.Time;
import io.crossvenue.platform.Address;
import io.crossvenue.platform.Connection;
import io.crossvenue.platform.Loop;
import io.crossvenue.platform.Network;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A network on which a replica that is about to lead can get TCP and TLS out of the way. Nothing can be sent on such a
 * connection until {@link #connect} claims it, so a venue hears no logon from a follower.
 */
public final class EarlyDialNetwork implements Network {
    /** Longer than a handover, and shorter than a venue waits for a logon. */
    static final long KEPT_NS = 1_000 * Time.MILLIS;

    private final Network real;

    /** Each is used only on its own loop. */
    private final Map<Route, Spare> unclaimed = new ConcurrentHashMap<>();

    private record Route(Loop loop, Address address) {}

    public EarlyDialNetwork(Network real) {
        this.real = real;
    }

    /** Call it on the loop, whose next {@link #connect} to the address gets this connection. */
    public void dialEarly(Loop loop, Address address) {
        Spare spare = new Spare(new Route(loop, address));
        if (unclaimed.putIfAbsent(spare.route, spare) == null) {
            real.connect(loop, address, spare);
            loop.schedule(KEPT_NS, spare::giveUp);
        }
    }

    @Override
    public Listener listen(Loop loop, Address address, Supplier<Connection.Handler> handlers) {
        return real.listen(loop, address, handlers);
    }

    @Override
    public void connect(Loop loop, Address address, Connection.Handler handler) {
        Spare spare = unclaimed.remove(new Route(loop, address));
        if (spare == null) {
            real.connect(loop, address, handler);
        } else {
            loop.execute(() -> spare.passTo(handler));
        }
    }

    private final class Spare implements Connection.Handler {
        final Route route;
        private @Nullable Connection socket;
        private Connection.@Nullable Handler owner;
        private boolean givenUp;

        Spare(Route route) {
            this.route = route;
        }

        void passTo(Connection.Handler handler) {
            if (givenUp) {
                real.connect(route.loop, route.address, handler);
                return;
            }
            owner = handler;
            if (socket != null) {
                handler.opened(socket);
            }
        }

        void giveUp() {
            if (owner == null && !givenUp) {
                givenUp = true;
                unclaimed.remove(route, this);
                if (socket != null) {
                    socket.close();
                }
            }
        }

        @Override
        public void opened(Connection opened) {
            socket = opened;
            opened.resetOnClose();
            if (owner != null) {
                owner.opened(opened);
            } else if (givenUp) {
                opened.close();
            }
        }

        /** A venue that speaks first is dialled afresh, so that its adapter hears all of it. */
        @Override
        public void received(ByteBuffer bytes) {
            if (owner != null) {
                owner.received(bytes);
            } else {
                bytes.position(bytes.limit());
                giveUp();
            }
        }

        @Override
        public void closed(String why) {
            socket = null;
            if (owner != null) {
                owner.closed(why);
            } else {
                giveUp();
            }
        }
    }
}
