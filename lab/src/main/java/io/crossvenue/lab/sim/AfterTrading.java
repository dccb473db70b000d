package io.crossvenue.lab.sim;

import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.lab.scenario.Scenario;
import io.crossvenue.platform.Loop;
import io.crossvenue.virtual.World;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** The common steps of the stories that some seeds play once the traffic is over. */
record AfterTrading(World world, Loop desk, SimCluster cluster, Scenario scenario, Consumer<String> story) {
    static final Duration MOMENT = Duration.ofSeconds(1);

    /** A shard's turn with a scarce session comes within about 16 s, and two shards may each need one. */
    private static final int PATIENCE_MOMENTS = 60;

    private static final Terms FAR_BID = new Terms(Side.BUY, Outcome.YES, Sizes.of(500), 500, TimeInForce.GTC, 0);

    void tell(String what) {
        story.accept("After trading: " + what);
    }

    String anyVenue(RandomGenerator random) {
        return scenario.venueNames().get(random.nextInt(scenario.venues().size()));
    }

    void restOn(String venue, String clientOrderId, Predicate<String> contracts) {
        Terms terms = FAR_BID.with(FAR_BID.options().withVenues(List.of(venue)));
        for (int contract = 0; contract < scenario.contracts(); contract++) {
            OrderKey key = new OrderKey(Scenario.traderName(0), Scenario.contractName(contract), clientOrderId);
            if (contracts.test(key.contract())) {
                Channel.callOnce(desk, cluster.leader(0), front -> front.submit(key, terms), taken -> {}, why -> {});
            }
        }
        world.runFor(MOMENT);
    }

    boolean isOpen() {
        Incarnation running = cluster.leader(0).running();
        return running != null && running.front.ready() && !running.front.reopening();
    }

    boolean eventually(BooleanSupplier condition) {
        for (int left = PATIENCE_MOMENTS; left > 0 && !condition.getAsBoolean(); left--) {
            world.runFor(MOMENT);
        }
        return condition.getAsBoolean();
    }
}
