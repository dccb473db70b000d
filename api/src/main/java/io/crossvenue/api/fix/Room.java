package io.crossvenue.api.fix;

import io.crossvenue.api.ApiThread;
import io.crossvenue.api.CutOff;
import io.crossvenue.api.ReadClock;
import io.crossvenue.platform.Host;
import io.crossvenue.router.call.Timing;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One API thread's connections, and what they share. It is used only on that thread's loop. */
final class Room {
    final ApiThread apiThread;
    final SessionSaver saver;
    final RefusedNameSaver refusedNames;
    final LeftCancels leftCancels;
    final Set<ClientConnection> clients = new LinkedHashSet<>();

    private final Host host;
    private Runnable outOfReach = () -> {};
    private @Nullable ReadClock readClock;

    Room(Host host, ApiThread apiThread) {
        this.host = host;
        this.apiThread = apiThread;
        saver = new SessionSaver(apiThread);
        refusedNames = new RefusedNameSaver(apiThread.front());
        leftCancels = new LeftCancels(host, apiThread.loop());
    }

    /** The task hears of each sign that the cluster may be out of reach */
    void open(Runnable whenOutOfReach) {
        outOfReach = whenOutOfReach;
        readClock = new ReadClock(apiThread.loop(), apiThread.front()::clockMicros, host.newRandom());
        apiThread.front().onDeskChange(() -> clients.forEach(ClientConnection::checkKey));
        CutOff.watch(apiThread, () -> {
            outOfReach.run();
            empty(CutOff.WHY);
        });
    }

    /** Of what has been read in this turn of the loop. */
    Timing timing() {
        return readClock == null ? apiThread.front().now() : readClock.line().next();
    }

    void logonFailedForTheCluster() {
        outOfReach.run();
    }

    void empty(String why) {
        clients.forEach(client -> client.session().end(why));
    }
}
