package io.crossvenue.lab.traffic;

import io.crossvenue.core.order.OrderOptions;
import io.crossvenue.lab.scenario.Scenario;
import io.crossvenue.venue.random.Streams;
import io.crossvenue.venue.random.Zipf;
import java.util.random.RandomGenerator;

/** Draws the customer for whom a broker sends each order. It has a random stream of its own, so the orders are otherwise a trader's. */
final class CustomerDraws {
    private final RandomGenerator random;
    private final int accounts;
    private final int brokers;
    private final Zipf ranks;

    CustomerDraws(Scenario scenario, String stream) {
        random = Streams.of(scenario.seed(), stream);
        accounts = scenario.orders().accounts();
        brokers = scenario.traders();
        ranks = new Zipf(
                Math.max(1, (accounts + brokers - 1) / brokers),
                scenario.orders().traderSkew());
    }

    /** Every broker uses the same names, which the routers must keep apart. */
    OrderOptions forBroker(int broker, OrderOptions options) {
        if (accounts == 0) {
            return options;
        }
        int rank = ranks.sample(random);
        return options.withAccount("A" + ((long) rank * brokers + broker < accounts ? rank : 0));
    }
}
