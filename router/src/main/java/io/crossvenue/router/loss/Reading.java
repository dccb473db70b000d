package io.crossvenue.router.loss;

import java.util.Map;

/**
 * What one shard said of traders' profits.
 *
 * @param atMicros when it was asked, by the cluster's clock
 * @param micros by trader
 */
public record Reading(long atMicros, Map<String, Long> micros) {}
