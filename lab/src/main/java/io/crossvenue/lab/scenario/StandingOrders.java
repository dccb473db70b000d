package io.crossvenue.lab.scenario;

import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A scenario's {@code standing}: {@code gtc} orders that rest from before the warm-up until the time is over.
 *
 * @param skew Zipf exponent over contracts
 * @param reach the two ends of a uniform draw
 * @param lifeSec the mean time until an order is cancelled and replaced
 * @param expireAfterSec if given, the first orders are {@code gtd}, and all expire this long after placing began
 * @param stopReach if given, they are stops at this reach, and {@code reach} is from the stop to the limit
 */
public record StandingOrders(
        int orders,
        double skew,
        List<BigDecimal> reach,
        double lifeSec,
        @Nullable Double expireAfterSec,
        @Nullable List<BigDecimal> stopReach) {
    public StandingOrders {
        Bounds.within("orders", orders, 0, 10_000_000);
        Bounds.within("skew", skew, 0, 10);
        Bounds.range("reach", reach, -1, 1);
        Bounds.within("lifeSec", lifeSec, 0.001, 1e9);
        if (stopReach != null) {
            Bounds.range("stopReach", stopReach, -1, 1);
        }
        if (expireAfterSec != null) {
            Bounds.within("expireAfterSec", expireAfterSec, 1, 1e6);
        }
    }

    public double replacementsPerSec() {
        return orders / lifeSec;
    }
}
