package io.crossvenue.api.fix;

import io.crossvenue.api.ApiThread;
import io.crossvenue.api.ByteBudget;
import io.crossvenue.api.CutOff;
import io.crossvenue.platform.Host;
import io.crossvenue.router.call.Timing;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One API thread's connections, and what they share. It is used only on that thread's loop. */
final class FixConnections implements CutOff.Listener {
    private static final long LOOK_NS = TimeUnit.SECONDS.toNanos(1);

    final ApiThread apiThread;
    final ByteBudget unreadOrders;
    final FollowedOrders followed;
    final SessionBudget budget;
    final SessionSaver saver;
    final LeftCancels leftCancels;
    final MassCancels massCancels;
    final Set<ClientConnection> clients = new LinkedHashSet<>();

    private @Nullable FixPort port;
    private List<Integer> lost = List.of();

    /** Each word of lost shards begins a round, in which sessions are sent away once at most. */
    private int rounds;

    FixConnections(
            Host host, ApiThread apiThread, ByteBudget unreadOrders, FollowedOrders followed, SessionBudget budget) {
        this.followed = followed;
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

    /** Shuts the port for a moment, so that an engine which is logged out goes on to its next address. */
    void turnAway() {
        if (port != null) {
            port.turnAway();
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
        watch(++rounds, true);
    }

    /**
     * Sessions are sent away only to a better router. If the shard is down for all, every port would shut at once, and without
     * shard 0 no other session could open. Those that stay, or come back, are told of what they cannot hear.
     */
    @SuppressWarnings("FutureReturnValueIgnored")
    private void watch(int round, boolean maySendAway) {
        if (maySendAway) {
            apiThread.front().anotherRouterIsBetter().thenAccept(better -> look(round, better, !better));
        } else {
            apiThread.loop().schedule(LOOK_NS, () -> look(round, false, false));
        }
    }

    private void look(int round, boolean anotherIsBetter, boolean maySendAwayLater) {
        if (round != rounds) {
            return;
        }
        List<Integer> away = apiThread.front().shardsOutOfReach();
        lost = away.stream().anyMatch(lost::contains) ? away : List.of();
        if (anotherIsBetter && !lost.isEmpty()) {
            sendAway(lost);
        } else {
            clients.forEach(client -> client.tellOfShardsAway(lost));
        }
        if (!lost.isEmpty()) {
            watch(round, maySendAwayLater);
        }
    }

    private void sendAway(List<Integer> shards) {
        if (!clients.isEmpty()) {
            turnAway();
            empty(CutOff.why(shards));
        }
    }

    void empty(String why) {
        clients.forEach(client -> client.session().end(why));
    }
}
