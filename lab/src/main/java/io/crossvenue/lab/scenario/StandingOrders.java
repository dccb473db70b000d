package io.crossvenue.lab.scenario;

import java.math.BigDecimal;
import java.util.List;

/**
 * A scenario's {@code standing}: {@code gtc} orders that rest from before the warm-up until the time is over.
 *
 * @param skew Zipf exponent over contracts
 * @param reach the two ends of a uniform draw
 * @param lifeSec the mean time until an order is cancelled and replaced
 */
public record StandingOrders(int orders, double skew, List<BigDecimal> reach, double lifeSec) {
    public StandingOrders {
        Bounds.within("orders", orders, 0, 10_000_000);
        Bounds.within("skew", skew, 0, 10);
        Bounds.range("reach", reach, -1, 1);
        Bounds.within("lifeSec", lifeSec, 0.001, 1e9);
    }

    public double replacementsPerSec() {
        return orders / lifeSec;
    }
}
