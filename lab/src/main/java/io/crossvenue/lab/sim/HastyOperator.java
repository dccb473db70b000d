package io.crossvenue.lab.sim;

import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.TradeList;
import io.crossvenue.platform.Loop;
import io.crossvenue.virtual.World;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** In some of a campaign's seeds, tries to settle children. It gives only some of their fills, and mishears some of those. */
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
        present = setup.varied() && attends(setup.scenario().seed(), random);
    }

    static boolean attends(long seed) {
        return attends(seed, randomFor(seed));
    }

    private static boolean attends(long seed, RandomGenerator random) {
        return random.nextDouble() < SHARE_OF_SEEDS || Hardships.Kind.CHILDREN_LEFT_TO_AN_OPERATOR.isDrawnBy(seed);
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
                List<Execution> fills = fillsFor(order, child);
                channel.call(
                        front -> front.settleByHand(SimCluster.OPERATOR, child.id(), fills, "a guess", false),
                        settled -> world.count(
                                fills.isEmpty()
                                        ? TraderHabits.Whim.SETTLED_BY_HAND
                                        : TraderHabits.Whim.SETTLED_WITH_FILLS),
                        refusal -> {});
            }
        }
    }

    /**
     * Never more than the venue has filled, which the audit would blame on the router. The router may hear of a fill
     * meanwhile, so ids are made up only for a child that filled whole: a fill that counted twice is then refused.
     */
    private List<Execution> fillsFor(Order order, Child child) {
        RandomGenerator own = new SplittableRandom(child.id().hashCode() + order.version());
        List<Execution> unheard = cluster.venues.executionsOf(order, child).stream()
                .filter(fill ->
                        fill.restatement() == null && TradeList.find(order.fills(), child.id(), fill.execId()) == null)
                .toList();
        long size = unheard.stream().mapToLong(Execution::size).sum();
        boolean ownIds = child.itemised() + size == child.intent().size() && own.nextBoolean();
        if (ownIds && own.nextBoolean()) {
            long fees = unheard.stream().mapToLong(Execution::feeMicros).sum();
            return List.of(new Execution("total", child.intent().price(), size, fees));
        }
        return unheard.stream()
                .filter(fill -> ownIds || own.nextInt(3) > 0)
                .map(fill -> new Execution(
                        (ownIds ? "mine-" : "") + fill.execId(),
                        own.nextBoolean() ? fill.price() : child.intent().price(),
                        fill.size(),
                        own.nextBoolean() ? fill.feeMicros() : 0))
                .toList();
    }
}
