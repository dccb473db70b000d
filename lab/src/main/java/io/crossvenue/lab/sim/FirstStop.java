package io.crossvenue.lab.sim;

import io.crossvenue.platform.Loop;
import io.crossvenue.router.RouterEvent;
import io.crossvenue.virtual.World;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Judges the desk's first stop for lost history. A cancel by hand excuses it only if the stop's alert names that child, and
 * the routers have not all been in touch since the child was sent.
 */
final class FirstStop {
    private static final long ASK_EVERY_NS = 100_000_000;

    private final World world;
    private final Loop desk;
    private final SimCluster cluster;
    private final FaultRecord faults;
    private final InvariantChecker checker;
    private boolean stopped;
    private boolean judged;

    FirstStop(World world, Loop desk, SimCluster cluster, FaultRecord faults, InvariantChecker checker) {
        this.world = world;
        this.desk = desk;
        this.cluster = cluster;
        this.faults = faults;
        this.checker = checker;
    }

    /** Call it after every event. */
    void look() {
        if (!stopped && world.countOf(RouterEvent.HISTORY_LOST) > 0) {
            stopped = true;
            List<String> inDoubt = cluster.venues.cancelledByHand(faults.routersInTouchFromMicros());
            if (!inDoubt.isEmpty()) {
                faults.deskStopped();
                askWhy(inDoubt);
            }
        }
    }

    private void askWhy(List<String> inDoubt) {
        if (judged || checker.haveTradersLeft()) {
            return;
        }
        desk.schedule(ASK_EVERY_NS, () -> askWhy(inDoubt));
        IntStream.range(0, cluster.shards()).forEach(shard -> {
            Channel channel = new Channel(desk, cluster.leader(shard), why -> {});
            channel.call(
                    front -> front.health(shard),
                    health -> {
                        channel.close();
                        judge(health.lostHistory(), inDoubt);
                    },
                    refusal -> channel.close());
        });
    }

    private void judge(String why, List<String> inDoubt) {
        if (!judged && !why.isEmpty()) {
            judged = true;
            if (inDoubt.stream().anyMatch(child -> why.contains(" " + child + " "))) {
                checker.stoppedInDoubt();
            }
        }
    }
}
