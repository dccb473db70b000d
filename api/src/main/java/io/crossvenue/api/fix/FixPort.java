package io.crossvenue.api.fix;

import io.crossvenue.api.ApiThread;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.platform.Address;
import io.crossvenue.platform.Host;
import io.crossvenue.platform.Network;
import io.crossvenue.router.front.Front;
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
 *
 * <p>If shard 0 is down while other shards work, no router can open a session, but leases still run out. The port is then
 * open most of the time, because a refused Logon renews its engine's lease.
 */
final class FixPort {
    private static final Logger LOG = LoggerFactory.getLogger(FixPort.class);
    private static final long PROBE_NS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Long enough for an engine that was logged out to try this port, and find it shut. */
    private static final long TURN_AWAY_NS = TimeUnit.SECONDS.toNanos(3);

    /** The port shuts between two such spells, in case routers that are out of this one's reach have shard 0. */
    private static final long FOR_LEASES_NS = TimeUnit.SECONDS.toNanos(10);

    private final ApiThread apiThread;
    private final Executor binder;
    private final Function<Address, Network.Listener> listen;
    private final Address address;
    private Network.@Nullable Listener listener;
    private boolean stopped;

    // These are used only on the API thread.
    private boolean probing;
    private boolean inquiring;
    private boolean openForLeases;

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
            openForLeases = false;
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

    /**
     * Saving no session needs just what opening one does. If that fails only because the cluster is overloaded, the port stays
     * open, since the other routers are no better off and would get this one's engines as well.
     */
    @SuppressWarnings("FutureReturnValueIgnored")
    private void probe() {
        apiThread.front().saveSessions(List.of()).whenComplete((unused, failure) -> {
            boolean cutOff = failure != null && !onlyBusy(ClusterRequests.refusalIn(failure));
            boolean leasesRunOut = cutOff && apiThread.front().anyLeaderInReach();
            if (leasesRunOut && !inquiring) {
                inquire();
            }
            boolean open = !cutOff || (leasesRunOut && openForLeases);
            binder.execute(() -> {
                if (set(open) && (failure == null || isStopped())) {
                    apiThread.loop().execute(() -> probing = false);
                } else {
                    apiThread.loop().execute(() -> apiThread.loop().schedule(PROBE_NS, this::probe));
                }
            });
        });
    }

    private boolean onlyBusy(Refusal failure) {
        return (failure.kind() == Refusal.Kind.OUTCOME_UNKNOWN || failure.code() == RefusalCode.NO_CAPACITY)
                && !apiThread.front().lacksShard0()
                && apiThread.serves();
    }

    /** It asks twice, since a router's first inquiry always gets no. Each no takes a second, in which the port is shut. */
    @SuppressWarnings("FutureReturnValueIgnored")
    private void inquire() {
        inquiring = true;
        Front front = apiThread.front();
        front.anotherRouterIsBetter()
                .thenCompose(first -> front.anotherRouterIsBetter())
                .thenAccept(reached -> {
                    openForLeases = !reached;
                    apiThread.loop().schedule(reached ? PROBE_NS : FOR_LEASES_NS, () -> {
                        openForLeases = false;
                        inquiring = false;
                    });
                });
    }

    private synchronized boolean isStopped() {
        return stopped;
    }

    /** Returns whether there is nothing more to wait for. */
    private synchronized boolean set(boolean open) {
        if (listener != null && !open) {
            listener.close();
            listener = null;
            if (!stopped) {
                LOG.warn(
                        "The FIX port is shut, so that engines try another router. A Logon needs shard 0's leader in reach");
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
