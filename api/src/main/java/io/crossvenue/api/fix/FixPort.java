package io.crossvenue.api.fix;

import io.crossvenue.api.ApiThread;
import io.crossvenue.platform.Address;
import io.crossvenue.platform.Host;
import io.crossvenue.platform.Network;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The listening socket, which is shut while this router can open no session. QuickFIX/J tries its next address only when
 * a connection fails, so a router that went on refusing Logons would keep it for good.
 */
final class FixPort {
    private static final Logger LOG = LoggerFactory.getLogger(FixPort.class);
    private static final long PROBE_NS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Long enough for an engine that was logged out to try this port, and find it shut. */
    private static final long TURN_AWAY_NS = TimeUnit.SECONDS.toNanos(3);

    private final ApiThread apiThread;
    private final Executor binder;
    private final Function<Address, Network.Listener> listen;
    private final Address address;
    private Network.@Nullable Listener listener;
    private boolean stopped;
    /** Used only on the API thread. */
    private boolean probing;

    /** Binds before it returns. Call it from outside any loop. */
    FixPort(Host host, ApiThread apiThread, Address wanted, Function<Address, Network.Listener> listen) {
        this.apiThread = apiThread;
        this.listen = listen;
        binder = host.newWorker("fix-port");
        Network.Listener first = listen.apply(wanted);
        listener = first;
        address = first.address();
    }

    Address address() {
        return address;
    }

    /** The cluster may be out of reach. Any thread may say so. */
    void suspect() {
        apiThread.loop().execute(() -> {
            if (!probing) {
                probing = true;
                probe();
            }
        });
    }

    /** Shuts the port for a moment, so that engines go on to their next address. Any thread may ask. */
    void turnAway() {
        apiThread.loop().execute(() -> {
            if (!probing) {
                probing = true;
                binder.execute(() -> set(false));
                apiThread.loop().schedule(TURN_AWAY_NS, this::probe);
            }
        });
    }

    synchronized void stop() {
        stopped = true;
        set(false);
    }

    /** Saving no session needs just what opening one does. */
    @SuppressWarnings("FutureReturnValueIgnored")
    private void probe() {
        apiThread
                .front()
                .saveSessions(List.of())
                .whenComplete((unused, failure) -> binder.execute(() -> {
                    if (set(failure == null)) {
                        apiThread.loop().execute(() -> probing = false);
                    } else {
                        apiThread.loop().execute(() -> apiThread.loop().schedule(PROBE_NS, this::probe));
                    }
                }));
    }

    /** Returns whether there is nothing more to wait for. */
    private synchronized boolean set(boolean open) {
        if (listener != null && !open) {
            listener.close();
            listener = null;
            if (!stopped) {
                LOG.warn(
                        "The FIX port is shut, so that engines try another router. It opens only with shard 0's leader in reach");
            }
        } else if (listener == null && open && !stopped) {
            try {
                listener = listen.apply(address);
                LOG.info("The FIX port is open again");
            } catch (UncheckedIOException e) {
                LOG.error("The FIX port stays shut: {}", e.getMessage());
            }
        }
        return listener != null || stopped;
    }
}
