package io.crossvenue.core.desk;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a trader stands against {@link Limits#dailyLossMicros}. It is stored, so components are only ever added, at the end.
 *
 * @param sinceMicros the loss counts from this time: the start of the day, or the lifting of a breach
 * @param profitMicros the trader's realized and unrealized profit at that time, by shard. See {@link #profitOn}.
 * @param breachedAtMicros 0 unless a breach is in force
 * @param breachMicros the loss that was found then
 */
public record LossCount(long sinceMicros, List<Long> profitMicros, long breachedAtMicros, long breachMicros) {
    /** For a shard that has yet to be read. */
    public static final long UNREAD = Long.MIN_VALUE;

    /** One trader's new count. It takes effect only in place of the count that it was worked out from. */
    public record Step(String trader, @Nullable LossCount before, LossCount after) {}

    public static LossCount from(long sinceMicros) {
        return new LossCount(sinceMicros, List.of(), 0, 0);
    }

    public long profitOn(int shard) {
        return shard < profitMicros.size() ? profitMicros.get(shard) : UNREAD;
    }
}
