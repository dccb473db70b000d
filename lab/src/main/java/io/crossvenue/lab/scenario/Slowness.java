package io.crossvenue.lab.scenario;

import io.crossvenue.platform.LinkQuality;
import java.util.ArrayList;
import java.util.List;

/** How slow each path and disk is, given a cluster's zones and the faults in force. */
public final class Slowness {
    private final Scenario.Cluster cluster;
    private final List<Struck> inForce = new ArrayList<>();

    private record Struck(int router, ScenarioEvent.Fault kind, LinkQuality by) {}

    public Slowness(Scenario.Cluster cluster) {
        this.cluster = cluster;
    }

    /** Returns what undoes it. Only {@code SLOW_LINKS} and {@code SLOW_DISK} slow anything. */
    public Runnable add(int router, ScenarioEvent.Fault kind, double ms, double loss) {
        Struck struck = new Struck(router, kind, LinkQuality.ofMillis(ms, loss));
        inForce.add(struck);
        return () -> inForce.remove(struck);
    }

    public LinkQuality between(int router, int other) {
        return LinkQuality.ofMillis(cluster.delayMsBetween(router, other), 0)
                .then(toVenues(router))
                .then(toVenues(other));
    }

    public LinkQuality toVenues(int router) {
        return sum(router, ScenarioEvent.Fault.SLOW_LINKS);
    }

    public long syncNs(int router) {
        return sum(router, ScenarioEvent.Fault.SLOW_DISK).delayNs();
    }

    private LinkQuality sum(int router, ScenarioEvent.Fault kind) {
        return inForce.stream()
                .filter(each -> each.router == router && each.kind == kind)
                .map(Struck::by)
                .reduce(LinkQuality.PERFECT, LinkQuality::then);
    }
}
