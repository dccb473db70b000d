package io.crossvenue.lab.traffic;

import io.crossvenue.core.order.ExtraTerms;
import io.crossvenue.core.order.OrderOptions;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.lab.scenario.OrderFlow;
import io.crossvenue.lab.scenario.Scenario;
import io.crossvenue.lab.scenario.StandingOrders;
import io.crossvenue.venue.random.Streams;
import io.crossvenue.venue.random.Zipf;
import java.math.BigDecimal;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A scenario's standing orders, which follow from the seed. The book has a numbered slot for each. Lives are
 * exponential, so replacements are one Poisson stream in which every slot is equally likely.
 */
public final class StandingTraffic {
    private final Scenario scenario;
    private final StandingOrders standing;
    private final String idPrefix;
    private final RandomGenerator random;
    private final Zipf contracts;
    private final Zipf traders;
    private final ReferencePrices prices;
    private final CustomerDraws customers;
    private double sinceStartMicros;
    private long count;
    private long firstExpireAtMicros;

    public StandingTraffic(Scenario scenario, StandingOrders standing, String idPrefix) {
        this.scenario = scenario;
        this.standing = standing;
        this.idPrefix = idPrefix;
        random = Streams.of(scenario.seed(), "standing");
        contracts = new Zipf(scenario.contracts(), standing.skew());
        traders = new Zipf(scenario.traders(), scenario.orders().traderSkew());
        prices = new ReferencePrices(scenario);
        customers = new CustomerDraws(scenario, "standing customers");
    }

    /** A slot's first order. Call it once for each slot before the first replacement. */
    public PlannedOrder draw(long dueMicros) {
        Double afterSec = standing.expireAfterSec();
        if (count == 0 && afterSec != null) {
            firstExpireAtMicros = (dueMicros / 1_000 + (long) (afterSec * 1e3)) * 1_000;
        }
        return draw(dueMicros, firstExpireAtMicros);
    }

    /** The next order, at the latest prices. With an expiry of 0 it is {@code gtc}. */
    private PlannedOrder draw(long dueMicros, long expireAtMicros) {
        OrderFlow flow = scenario.orders();
        int trader = traders.sample(random);
        int contract = contracts.sample(random);
        Side side = Traffic.side(flow, random);
        long size = Traffic.size(flow, random);
        List<BigDecimal> stopReach = standing.stopReach();
        double toStop = stopReach == null ? 0 : Traffic.uniform(stopReach, random);
        int limit = prices.limit(contract, side, toStop + Traffic.uniform(standing.reach(), random));
        TimeInForce timeInForce = expireAtMicros == 0 ? TimeInForce.GTC : TimeInForce.GTD;
        Terms terms = new Terms(
                side,
                Outcome.YES,
                size,
                limit,
                timeInForce,
                expireAtMicros,
                customers.forBroker(trader, OrderOptions.NONE));
        if (stopReach != null) {
            terms = terms.with(
                    terms.options().with(ExtraTerms.NONE.withStopPrice(prices.limit(contract, side, toStop))));
        }

        String id = idPrefix + "s" + ++count;
        return new PlannedOrder(
                dueMicros, trader, Scenario.contractName(contract), id, terms, 0, 0, false, false, false);
    }

    /** Null once the time is over. The times are those of {@link Traffic#Traffic}. */
    public @Nullable Replacement nextReplacement(long startMicros) {
        sinceStartMicros += Streams.exponential(random) * 1e6 / standing.replacementsPerSec();
        if (!(sinceStartMicros < (double) scenario.endMicros())) {
            return null;
        }
        prices.advanceTo((long) sinceStartMicros);
        return new Replacement(random.nextInt(standing.orders()), draw(startMicros + (long) sinceStartMicros, 0));
    }

    /** When this order is due, the one in its slot is cancelled. */
    public record Replacement(int slot, PlannedOrder order) {}
}
