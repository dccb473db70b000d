package io.crossvenue.lab.sim;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.lab.audit.Violations;
import io.crossvenue.lab.scenario.Scenario;
import io.crossvenue.router.front.Front;
import io.crossvenue.venue.VenueStats;
import io.crossvenue.venue.random.Streams;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * After trading, some seeds take a shard's majority away for a little over 30 s, or for well under, while an order rests. Only
 * the longer outage may hold the shard, which must then take no order and send no child until the operator's word.
 */
final class LongOutage {
    enum Happening {
        OVER_THE_LIMIT,
        UNDER_THE_LIMIT
    }

    private static final double SHARE_OF_SEEDS = 0.2;
    private static final Duration ANSWERED_WITHIN = Duration.ofSeconds(6);
    private static final Terms PROBE = new Terms(Side.BUY, Outcome.YES, Sizes.of(1), 100, TimeInForce.IOC, 0);
    private static final OrderKey RESTING = keyOf("outage-resting");

    private final AfterTrading after;
    private final SimCluster cluster;
    private final Reopener operator;
    private final RandomGenerator random;
    private final int shard;

    LongOutage(AfterTrading after, Reopener operator) {
        this.after = after;
        this.operator = operator;
        cluster = after.cluster();
        random = Streams.of(after.scenario().seed(), "long outage");
        shard = cluster.shardOf(RESTING.contract());
    }

    /** Call it with the cluster at rest. It leaves it so. */
    void perhapsStrike(Violations violations) {
        if (cluster.placement().inUse().size() == 1 || random.nextDouble() >= SHARE_OF_SEEDS) {
            return;
        }
        boolean isLong = random.nextInt(4) > 0;
        String venue = after.anyVenue(random);
        after.restOn(venue, RESTING.clientOrderId(), RESTING.contract()::equals);
        Runnable operatorReturns = operator.leave();
        takeMajorityFor(isLong ? random.nextInt(30_100, 40_000) : random.nextInt(10_000, 20_000));
        after.world().count(isLong ? Happening.OVER_THE_LIMIT : Happening.UNDER_THE_LIMIT);
        if (!after.eventually(after::isOpen)) {
            violations.add("not-recovered", "the desk stayed shut after an outage, with every router back");
        } else if (isLong) {
            requireHeld(venue, violations);
        }
        operatorReturns.run();
        if (!after.eventually(() -> cluster.routers.stream().noneMatch(SimRouter::awaitsReopen))) {
            violations.add("not-recovered", "a shard still waits for 'admin reopen'");
        }
        call(front -> front.cancel(SimCluster.trader(RESTING.trader()), new OrderRef.ByKey(RESTING)));
    }

    private void takeMajorityFor(int millis) {
        List<SimRouter> replicas = cluster.replicasOf(shard);
        List<SimRouter> struck = replicas.subList(random.nextInt((replicas.size() + 1) / 2), replicas.size());
        int how = random.nextInt(replicas.size() == 1 ? 3 : 4);
        after.tell("shard " + shard + " has no majority for " + millis + " ms, by "
                + List.of("crashes", "power cuts", "pauses", "a partition").get(how));
        Runnable undo = SimCluster.each(
                struck,
                switch (how) {
                    case 0 -> SimRouter::kill;
                    case 1 -> SimRouter::powerOff;
                    case 2 -> SimRouter::pause;
                    default -> cluster::isolate;
                });
        after.world().runFor(Duration.ofMillis(millis));
        undo.run();
        after.world().runFor(ANSWERED_WITHIN);
    }

    private void requireHeld(String venue, Violations violations) {
        boolean rested = cluster.venues.restingAt(venue) > 0;
        long children = cluster.venues.sum(VenueStats::orders);
        if (rested) {
            call(front -> front.amend(
                    SimCluster.trader(RESTING.trader()), new OrderRef.ByKey(RESTING), new Amendment("lower", 0, 400)));
        }
        RefusalCode code = call(front -> front.submit(keyOf("outage-probe"), PROBE));
        if (code != RefusalCode.AWAITS_REOPEN) {
            violations.add("outage-traded", "after a long outage, a new order got " + (code == null ? "in" : code));
        } else if (cluster.venues.sum(VenueStats::orders) > children) {
            violations.add("outage-traded", "after a long outage, a child left before the operator's word");
        }
    }

    /** Null unless it is refused. */
    private <T> @Nullable RefusalCode call(Function<Front, CompletableFuture<T>> request) {
        Refusal[] refused = {null};
        Channel channel = new Channel(after.desk(), cluster.leader(shard), why -> {});
        channel.call(request, answer -> {}, refusal -> refused[0] = refusal);
        after.world().runFor(ANSWERED_WITHIN);
        channel.close();
        return refused[0] == null ? null : refused[0].code();
    }

    private static OrderKey keyOf(String clientOrderId) {
        return new OrderKey(Scenario.traderName(0), Scenario.contractName(0), clientOrderId);
    }
}
