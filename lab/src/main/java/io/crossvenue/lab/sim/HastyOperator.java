package io.crossvenue.lab.sim;

import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Status;
import io.crossvenue.platform.Loop;
import io.crossvenue.virtual.World;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** In some of a campaign's seeds, tries to settle children with no fills, and without asking anybody. */
final class HastyOperator {
    private static final double SHARE_OF_SEEDS = 0.25;

    /** Of the times that it sees an order which is not paused. */
    private static final double SHARE_OF_OTHERS = 0.3;

    private final World world;
    private final Loop loop;
    private final SimCluster cluster;
    private final RandomGenerator random;
    private final boolean present;

    HastyOperator(World world, Loop loop, SimCluster cluster, Setup setup) {
        this.world = world;
        this.loop = loop;
        this.cluster = cluster;
        random = randomFor(setup.scenario().seed());
        present = setup.varied() && attends(random);
    }

    static boolean attends(long seed) {
        return attends(randomFor(seed));
    }

    private static boolean attends(RandomGenerator random) {
        return random.nextDouble() < SHARE_OF_SEEDS;
    }

    private static RandomGenerator randomFor(long seed) {
        return new SplittableRandom(seed ^ "settlements".hashCode());
    }

    void sees(Order order) {
        if (!present || (order.status() != Status.PAUSED && random.nextDouble() >= SHARE_OF_OTHERS)) {
            return;
        }
        for (Child child : order.children()) {
            if (!child.settled()) {
                Channel channel =
                        new Channel(loop, cluster.routers.get(random.nextInt(cluster.routers.size())), why -> {});
                channel.call(
                        front -> front.settleChild(SimCluster.OPERATOR, child.id(), List.of(), "a guess", false),
                        settled -> world.count(TraderHabits.Whim.SETTLED_BY_HAND),
                        refusal -> {});
            }
        }
    }
}
