package io.crossvenue.api.fix;

import io.crossvenue.api.ApiThread;
import io.crossvenue.api.ByteBudget;
import io.crossvenue.api.CutOff;
import io.crossvenue.platform.Host;
import io.crossvenue.router.call.Timing;
import io.crossvenue.router.front.Front;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One API thread's connections, and what they share. It is used only on that thread's loop. */
final class FixConnections implements CutOff.Listener {
    final ApiThread apiThread;
    final ByteBudget unreadOrders;
    final SessionBudget budget;
    final SessionSaver saver;
    final LeftCancels leftCancels;
    final MassCancels massCancels;
    final Set<ClientConnection> clients = new LinkedHashSet<>();

    private @Nullable FixPort port;
    private List<Integer> lost = List.of();
    private boolean inquiring;

    FixConnections(Host host, ApiThread apiThread, ByteBudget unreadOrders, SessionBudget budget) {
        this.budget = budget;
        this.unreadOrders = unreadOrders;
        this.apiThread = apiThread;
        saver = new SessionSaver(apiThread);
        leftCancels = new LeftCancels(host, apiThread.loop(), budget);
        massCancels = new MassCancels(apiThread.front(), apiThread.loop(), budget);
    }

    void open(FixPort listening) {
        port = listening;
        budget.watch(apiThread.loop(), clients);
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
        lost = shards;
        if (!inquiring) {
            inquire();
        }
    }

    /**
     * Sessions are sent away only to a better router. If the shard is down for all, every port would shut at once, and without
     * shard 0 no other session could open. They are told instead of what they cannot hear.
     */
    @SuppressWarnings("FutureReturnValueIgnored")
    private void inquire() {
        inquiring = true;
        Front front = apiThread.front();
        front.othersReachShard0().thenAccept(better -> {
            List<Integer> away = front.shardsOutOfReach();
            inquiring = false;
            if (away.stream().noneMatch(lost::contains)) {
                clients.forEach(client -> client.tellOfShardsAway(List.of()));
            } else if (better) {
                sendAway(away);
            } else {
                lost = away;
                clients.forEach(client -> client.tellOfShardsAway(away));
                inquire();
            }
        });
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
