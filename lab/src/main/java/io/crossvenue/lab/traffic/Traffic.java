package io.crossvenue.lab.traffic;

import io.crossvenue.core.order.OrderOptions;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.lab.scenario.OrderFlow;
import io.crossvenue.lab.scenario.Scenario;
import io.crossvenue.lab.scenario.ScenarioEvent;
import io.crossvenue.venue.config.VenueEvent;
import io.crossvenue.venue.market.FairPrices;
import io.crossvenue.venue.random.LogNormal;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A scenario's orders, in the order in which they fall due. They follow from the seed, whatever a router does. */
public final class Traffic {
    private static final int CENT = 100;
    private static final int LIMIT_LEAST = CENT;
    private static final int LIMIT_MOST = 99 * CENT;
    private static final double READ_SHARE = 0.02;
    private static final long IOC_READ_WITHIN_MICROS = 30_000;

    private final Scenario scenario;
    private final long startMicros;
    private final long pricesLeadMicros;
    private final String idPrefix;
    private final Arrivals arrivals;
    private final FairPrices fair;
    private final Deque<ScenarioEvent.AtVenues> jumps = new ArrayDeque<>();
    private final int referenceGap;
    private long count;

    /**
     * The traffic of a warm-up that begins at {@code startMicros}.
     *
     * @param marketStartMicros when the venues' fair prices began to move
     * @param idPrefix keeps client order ids apart from those of earlier runs against the same cluster
     */
    public Traffic(Scenario scenario, long startMicros, long marketStartMicros, String idPrefix) {
        this.scenario = scenario;
        this.startMicros = startMicros;
        this.pricesLeadMicros = startMicros - marketStartMicros;
        this.idPrefix = idPrefix;
        arrivals = new Arrivals(scenario);
        fair = new FairPrices(
                scenario.seed(), scenario.contracts(), scenario.venues().size(), scenario.market());
        referenceGap = scenario.market().spread().movePointRight(4).intValue() / 2 + CENT;
        for (ScenarioEvent event : scenario.events()) {
            if (event instanceof ScenarioEvent.AtVenues at && at.event() instanceof VenueEvent.Jump) {
                jumps.add(at);
            }
        }
    }

    /** Null once the time is over. */
    public @Nullable PlannedOrder next() {
        Arrivals.Arrival arrival = arrivals.next();
        if (arrival == null) {
            return null;
        }
        OrderFlow flow = arrival.flow();
        RandomGenerator random = arrival.random();
        long due = startMicros + arrival.atMicros();

        Side side = random.nextDouble() < flow.buyShare() ? Side.BUY : Side.SELL;
        boolean ioc = random.nextDouble() < flow.iocShare();
        long size = LogNormal.withP99(flow.size().median(), flow.size().p99()).sampleSize(random, Terms.SIZE_MAX);
        long reach = Math.round(uniform(ioc ? flow.iocReach() : flow.gtdReach(), random) * 10_000);
        long limit = fairPrice(arrival) + side.cost(referenceGap + reach);
        long life = (long) (uniform(flow.gtdLifeMs(), random) * 1000);
        long cancelAt = perhapsWithin(flow.cancelShare(), due, life, random);
        long readAt = perhapsWithin(READ_SHARE, due, ioc ? IOC_READ_WITHIN_MICROS : life, random);
        long expireAt = ioc ? 0 : wholeMillis(due + life);
        Double enterWithinMs = flow.enterWithinMs();
        long enterBy = enterWithinMs == null ? 0 : wholeMillis(due + (long) (enterWithinMs * 1000));

        return new PlannedOrder(
                due,
                arrival.trader(),
                Scenario.contractName(arrival.contract()),
                idPrefix + ++count,
                new Terms(
                        side,
                        Outcome.YES,
                        size,
                        (int) Math.max(LIMIT_LEAST, Math.min(LIMIT_MOST, limit)),
                        ioc ? TimeInForce.IOC : TimeInForce.GTD,
                        expireAt,
                        OrderOptions.NONE.withEnterByMicros(enterBy)),
                ioc ? 0 : cancelAt,
                readAt,
                random.nextDouble() < flow.repeatShare(),
                arrival.atMicros() >= scenario.sinceStartMicros(0),
                arrival.burst());
    }

    /** FIX carries times in milliseconds, and a repeat over HTTP must have the very same terms. */
    private static long wholeMillis(long micros) {
        return (micros + 999) / 1000 * 1000;
    }

    private int fairPrice(Arrivals.Arrival arrival) {
        while (!jumps.isEmpty() && scenario.sinceStartMicros(jumps.getFirst().atSec()) <= arrival.atMicros()) {
            fair.jump((VenueEvent.Jump) jumps.removeFirst().event());
        }
        fair.advanceTo(pricesLeadMicros + arrival.atMicros());
        return fair.price(arrival.contract());
    }

    /** Always draws twice, so that changing a share leaves every other order as it was. */
    private static long perhapsWithin(double share, long fromMicros, long spanMicros, RandomGenerator random) {
        long at = fromMicros + 1 + (long) (random.nextDouble() * (double) spanMicros);
        return random.nextDouble() < share ? at : 0;
    }

    private static double uniform(List<? extends Number> ends, RandomGenerator random) {
        double least = ends.get(0).doubleValue();
        return least + random.nextDouble() * (ends.get(1).doubleValue() - least);
    }
}
