package io.crossvenue.core.desk;

import java.util.List;

/**
 * How a trader stands against {@link Limits#dailyLossMicros}. It is stored, so components are only ever added, at the end.
 *
 * @param sinceMicros the loss counts from this time: the start of the day, or the lifting of a breach
 * @param profitMicros the trader's realized and unrealized profit at that time, by shard
 * @param breachedAtMicros 0 unless a breach is in force
 * @param breachMicros the loss that was found then
 */
public record LossCount(long sinceMicros, List<Long> profitMicros, long breachedAtMicros, long breachMicros) {}
