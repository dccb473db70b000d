package io.crossvenue.api.fix;

import io.crossvenue.api.ApiThread;
import io.crossvenue.api.ByteBudget;
import io.crossvenue.api.CutOff;
import io.crossvenue.platform.Host;
import io.crossvenue.router.call.Timing;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One API thread's connections, and what they share. It is used only on that thread's loop. */
final class FixConnections implements CutOff.Listener {
    final ApiThread apiThread;
    final ByteBudget unreadOrders;
    final SessionSaver saver;
    final LeftCancels leftCancels;
    final MassCancels massCancels;
    final Set<ClientConnection> clients = new LinkedHashSet<>();

    private @Nullable FixPort port;
    private boolean inquiring;

    FixConnections(Host host, ApiThread apiThread, ByteBudget unreadOrders) {
        this.unreadOrders = unreadOrders;
        this.apiThread = apiThread;
        saver = new SessionSaver(apiThread);
        leftCancels = new LeftCancels(host, apiThread.loop());
        massCancels = new MassCancels(apiThread.front(), apiThread.loop());
    }

    void open(FixPort listening) {
        port = listening;
        apiThread.front().onDeskChange(() -> clients.forEach(ClientConnection::checkKey));
        CutOff.watch(apiThread, this);
    }

    /** Of what has been read in this turn of the loop. */
    Timing timing() {
        return apiThread.readClock().line().next();
    }

    void logonFailedForTheCluster() {
        if (port != null) {
            port.suspect();
        }
    }

    @Override
    public void fromAll() {
        logonFailedForTheCluster();
        empty(CutOff.WHY);
    }

    @Override
    public void from(List<Integer> shards) {
        if (!apiThread.front().lacksShard0()) {
            sendAway(shards);
        } else if (!inquiring) {
            inquire();
        }
    }

    /** If shard 0 is down, no router can open another session, and these ones can still cancel on the other shards. */
    @SuppressWarnings("FutureReturnValueIgnored")
    private void inquire() {
        inquiring = apiThread.front().lacksShard0() && !clients.isEmpty();
        if (inquiring) {
            apiThread.front().othersReachShard0().thenAccept(reached -> {
                if (reached && apiThread.front().lacksShard0()) {
                    inquiring = false;
                    sendAway(List.of(0));
                } else {
                    inquire();
                }
            });
        }
    }

    private void sendAway(List<Integer> shards) {
        if (port != null && !clients.isEmpty()) {
            port.turnAway();
            empty(CutOff.why(shards));
        }
    }

    void empty(String why) {
        clients.forEach(client -> client.session().end(why));
    }
}
