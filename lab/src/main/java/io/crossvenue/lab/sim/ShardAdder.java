package io.crossvenue.lab.sim;

import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.lab.scenario.NewShard;
import io.crossvenue.replication.placement.PlacementKeeper;
import io.crossvenue.replication.placement.PlacementPlanner;
import io.crossvenue.virtual.World;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** An operator who adds shards and lists their contracts, one shard after another. Each step is repeated until it is seen. */
final class ShardAdder {

    /** Counted once its contracts are listed. */
    enum Happening {
        SHARD_ADDED
    }

    private static final long POLL_NS = 200_000_000;

    private final World world;
    private final SimCluster cluster;
    private final Deque<NewShard> queue = new ArrayDeque<>();
    private int turn;

    ShardAdder(World world, SimCluster cluster) {
        this.world = world;
        this.cluster = cluster;
    }

    void add(NewShard added) {
        queue.add(added);
        if (queue.size() == 1) {
            step();
        }
    }

    boolean isBusy() {
        return !queue.isEmpty();
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private void step() {
        NewShard added = queue.element();
        Incarnation asked = cluster.routers.get(turn++ % cluster.routers.size()).running();
        if (asked != null && asked.front.desk().contract(added.names().get(0)) != null) {
            world.count(Happening.SHARD_ADDED);
            queue.remove();
        } else if (asked != null && cluster.placement().shards().size() <= added.shard()) {
            PlacementKeeper keeper = asked.router.placementKeeper();
            keeper.change(now -> PlacementPlanner.addShards(now, added.shard() + 1, false, keeper::hears));
        } else if (asked != null && asked.front.shards().count() > added.shard()) {
            DeskChange listing = new DeskChange.PutContracts(added.names().stream()
                    .map(name -> new Contract(name, "", List.of()).onShard(added.shard()))
                    .toList());
            asked.loop.execute(() -> asked.front.change(SimCluster.OPERATOR, listing));
        }
        if (isBusy()) {
            world.schedule(POLL_NS, this::step);
        }
    }
}
