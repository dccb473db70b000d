package io.crossvenue.router.loss;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What one shard said of traders' profits.
 *
 * @param atMicros when it was asked, by the cluster's clock
 * @param micros by trader
 */
public record Reading(long atMicros, Map<String, Long> micros) {
    LossRule.@Nullable Profit of(String trader) {
        Long profit = micros.get(trader);
        return profit == null ? null : new LossRule.Profit(atMicros, profit);
    }
}
