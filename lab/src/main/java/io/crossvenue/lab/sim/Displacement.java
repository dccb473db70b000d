package io.crossvenue.lab.sim;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The time for which peers turn a router away, because they admitted an erased machine under its number. It ends when
 * the router takes its number back, or has had the manual's ten seconds to. Whether the router is ready does not count,
 * since that would excuse one that never returns.
 */
final class Displacement {
    /** Not the router's own constant, which this is to judge. */
    private static final long TAKE_BACK_MICROS = 10_000_000;

    final SimRouter router;

    private final SimRouter visitor;
    private final List<SimRouter> routers;
    /** The peers that have admitted the visitor. */
    private final Set<SimRouter> misled = new HashSet<>();

    private long hinderedAt;
    private boolean over;

    Displacement(SimRouter router, SimRouter visitor, List<SimRouter> routers) {
        this.router = router;
        this.visitor = visitor;
        this.routers = routers;
    }

    /** Call it every few milliseconds. */
    boolean holdsAt(long nowMicros) {
        if (over) {
            return false;
        }
        int number = routers.indexOf(router);
        if (visitor.running() != null && visitor.hasIdentity()) {
            routers.stream()
                    .filter(peer -> peer != router && peer.hasAdmitted(number, visitor.machine()))
                    .forEach(misled::add);
        }
        if (misled.isEmpty()) {
            return false;
        }
        if (visitor.running() != null || !reachesAPeer()) {
            hinderedAt = nowMicros;
        }
        over = nowMicros - hinderedAt >= TAKE_BACK_MICROS
                || misled.stream().anyMatch(peer -> peer.hasAdmitted(number, router.machine()));
        return !over;
    }

    private boolean reachesAPeer() {
        return router.awake()
                && routers.stream()
                        .anyMatch(peer ->
                                peer != router && peer.awake() && peer.machine().linkedTo(router.machine()));
    }
}
