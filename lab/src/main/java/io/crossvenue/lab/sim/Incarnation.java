package io.crossvenue.lab.sim;

import io.crossvenue.platform.Loop;
import io.crossvenue.router.front.Front;
import io.crossvenue.router.node.Router;
import io.crossvenue.virtual.VirtualHost;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** One router process, from its start until it dies. Traders reach its front directly, with no HTTP or FIX between. */
final class Incarnation {
    final VirtualHost host;
    final Router router;
    final Loop loop;
    final Front front;
    /** What to do for each trader's connection when it is reset. */
    final Set<Runnable> onReset = new LinkedHashSet<>();

    Incarnation(VirtualHost host, Router router) {
        this.host = host;
        this.router = router;
        loop = host.newLoop("api");
        front = router.front(loop);
    }

    void resetConnections() {
        List<Runnable> connections = List.copyOf(onReset);
        onReset.clear();
        connections.forEach(Runnable::run);
    }
}
