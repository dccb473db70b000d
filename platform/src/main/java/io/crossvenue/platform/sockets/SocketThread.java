package io.crossvenue.platform.sockets;

import io.crossvenue.platform.Host;
import io.crossvenue.platform.Loop;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Watches how full one loop is, and says on which thread its sockets belong. Used only on that loop. */
final class SocketThread {
    private static final int CALM_LOOKS = 10;

    private final Host host;
    private final Loop owner;
    private final String name;
    private final SocketThreads.Rule rule;
    private final Set<RoamingConnection> connections = new LinkedHashSet<>();
    private @Nullable Loop second;
    private boolean inUse;
    private int calmLooks;

    SocketThread(Host host, Loop owner, String name, SocketThreads.Rule rule) {
        this.host = host;
        this.owner = owner;
        this.name = name;
        this.rule = rule;
    }

    /** It stays on the loop until the next look. */
    void add(RoamingConnection connection) {
        connections.add(connection);
    }

    void remove(RoamingConnection connection) {
        connections.remove(connection);
    }

    /** Any thread may call it. */
    void count(SocketEvent event) {
        host.count(event);
    }

    void lookLater() {
        long sinceNs = owner.nowNs();
        long workThen = owner.workDone();
        owner.schedule(rule.lookEveryNs(), () -> {
            look((double) (owner.workDone() - workThen) / (double) (owner.nowNs() - sinceNs));
            lookLater();
        });
    }

    private void look(double busyShare) {
        calmLooks = inUse && busyShare < rule.calmShare() ? calmLooks + 1 : 0;
        if (inUse ? calmLooks == CALM_LOOKS : busyShare >= rule.fullShare()) {
            inUse = !inUse;
            count(inUse ? SocketEvent.MOVED_TO_SECOND_THREAD : SocketEvent.MOVED_BACK);
            second = second == null ? host.newLoop(name) : second;
        }
        for (RoamingConnection connection : List.copyOf(connections)) {
            connection.placeOn(inUse ? second : null);
        }
    }
}
