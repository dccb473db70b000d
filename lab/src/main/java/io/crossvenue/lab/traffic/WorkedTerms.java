package io.crossvenue.lab.traffic;

import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.ExtraTerms;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.lab.scenario.OrderFlow;
import io.crossvenue.lab.scenario.Scenario;
import io.crossvenue.venue.random.Streams;
import java.util.random.RandomGenerator;

/** Makes some {@code gtd} orders icebergs, sliced orders and stops, and gives some {@code ioc} buys in dollars. It has random streams of its own, so all others stay as they were. */
final class WorkedTerms {
    private static final int SLICES_MAX = 8;
    private static final long CENT_MICROS = 10_000;

    private final RandomGenerator random;
    private final RandomGenerator dollars;
    private final ReferencePrices prices;

    WorkedTerms(Scenario scenario, ReferencePrices prices) {
        random = Streams.of(scenario.seed(), "worked terms");
        dollars = Streams.of(scenario.seed(), "amounts");
        this.prices = prices;
    }

    Terms addTo(Terms plain, OrderFlow flow, int contract, long lifeMicros) {
        if (plain.immediate() && plain.side() == Side.BUY && dollars.nextDouble() < flow.amountShare()) {
            // The whole cents that the size would cost at the market, so that the order buys about as much.
            long micros = Sizes.valueMicros(Math.min(plain.limit(), prices.limit(contract, Side.BUY, 0)), plain.size());
            return plain.withAmount(Math.max(1, micros / CENT_MICROS) * CENT_MICROS);
        }
        if (plain.immediate() || flow.icebergShare() + flow.slicedShare() + flow.stopShare() == 0) {
            return plain;
        }
        long contracts = Sizes.whole(plain.size());
        Terms terms = plain;
        ExtraTerms extra = plain.options().extra();
        if (random.nextDouble() < flow.icebergShare()) {
            extra = extra.withDisplaySize(Sizes.of(1 + (long) ((double) contracts * random.nextDouble(0.05, 0.5))));
        }
        if (random.nextDouble() < flow.slicedShare()) {
            long slices = Math.min(contracts, random.nextInt(2, SLICES_MAX + 1));
            extra = extra.withSliceMillis(Math.max(ExtraTerms.SLICE_MILLIS_MIN, lifeMicros / 1_000 / slices + 2));
        }
        if (random.nextDouble() < flow.stopShare()) {
            // From a little short of the market to a few moves past it. Most can trade when they trigger.
            double reach = random.nextDouble(-0.02, 0.015);
            extra = extra.withStopPrice(prices.limit(contract, plain.side(), reach));
            terms = plain.with(
                    plain.size(), prices.limit(contract, plain.side(), reach + random.nextDouble(-0.01, 0.05)));
        }
        return terms.with(terms.options().with(extra));
    }
}
