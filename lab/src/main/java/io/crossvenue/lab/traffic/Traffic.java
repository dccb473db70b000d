package io.crossvenue.lab.traffic;

import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.OrderOptions;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.lab.scenario.OrderFlow;
import io.crossvenue.lab.scenario.Scenario;
import io.crossvenue.venue.random.LogNormal;
import java.math.BigDecimal;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A scenario's orders, in the order in which they fall due. They follow from the seed, whatever a router does. */
public final class Traffic {
    private static final double READ_SHARE = 0.02;
    private static final long IOC_READ_WITHIN_MICROS = 30_000;

    private final Scenario scenario;
    private final long startMicros;
    private final String idPrefix;
    private final Arrivals arrivals;
    private final WorkedTerms worked;
    private final ReferencePrices prices;
    private final CustomerDraws customers;
    private long count;

    /**
     * The traffic of a warm-up that begins at {@code startMicros}.
     *
     * @param idPrefix keeps client order ids apart from those of earlier runs against the same cluster
     */
    public Traffic(Scenario scenario, long startMicros, String idPrefix) {
        this.scenario = scenario;
        this.startMicros = startMicros;
        this.idPrefix = idPrefix;
        arrivals = new Arrivals(scenario);
        prices = new ReferencePrices(scenario);
        worked = new WorkedTerms(scenario, prices);
        customers = new CustomerDraws(scenario, "customers");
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

        Side side = side(flow, random);
        boolean ioc = random.nextDouble() < flow.iocShare();
        long size = size(flow, random);
        prices.advanceTo(arrival.atMicros());
        int limit = prices.limit(arrival.contract(), side, uniform(ioc ? flow.iocReach() : flow.gtdReach(), random));
        long life = (long) (uniform(flow.gtdLifeMs(), random) * 1000);
        long cancelAt = perhapsWithin(flow.cancelShare(), due, life, random);
        long readAt = perhapsWithin(READ_SHARE, due, ioc ? IOC_READ_WITHIN_MICROS : life, random);
        long expireAt = ioc ? 0 : wholeMillis(due + life);
        Double enterWithinMs = flow.enterWithinMs();
        long enterBy = enterWithinMs == null ? 0 : wholeMillis(due + (long) (enterWithinMs * 1000));
        Integer workForMs = flow.workForMs();
        int workFor = ioc && workForMs != null ? workForMs : OrderOptions.UNSET;
        OrderOptions options = customers
                .forBroker(arrival.trader(), OrderOptions.NONE)
                .withEnterByMicros(enterBy)
                .withWorkForMillis(workFor);
        BigDecimal payForSpeed = flow.payForSpeed();
        if (ioc && payForSpeed != null) {
            options = options.withPayForSpeed(Dollars.limit("payForSpeed", payForSpeed));
        }

        Terms terms =
                new Terms(side, Outcome.YES, size, limit, ioc ? TimeInForce.IOC : TimeInForce.GTD, expireAt, options);
        return new PlannedOrder(
                due,
                arrival.trader(),
                Scenario.contractName(arrival.contract()),
                idPrefix + ++count,
                worked.addTo(terms, flow, arrival.contract(), life),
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

    static Side side(OrderFlow flow, RandomGenerator random) {
        return random.nextDouble() < flow.buyShare() ? Side.BUY : Side.SELL;
    }

    static long size(OrderFlow flow, RandomGenerator random) {
        return Sizes.of(LogNormal.withP99(flow.size().median(), flow.size().p99())
                .sampleSize(random, Sizes.whole(Terms.SIZE_MAX)));
    }

    /** Always draws twice, so that changing a share leaves every other order as it was. */
    private static long perhapsWithin(double share, long fromMicros, long spanMicros, RandomGenerator random) {
        long at = fromMicros + 1 + (long) (random.nextDouble() * (double) spanMicros);
        return random.nextDouble() < share ? at : 0;
    }

    static double uniform(List<? extends Number> ends, RandomGenerator random) {
        double least = ends.get(0).doubleValue();
        return least + random.nextDouble() * (ends.get(1).doubleValue() - least);
    }
}
