package io.crossvenue.core.desk;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a trader stands against {@link Limits#dailyLossMicros}. It is stored, so components are only ever added, at the end.
 *
 * @param sinceMicros the time of {@code profitMicros}
 * @param profitMicros only from release 0.7.0, which kept the profit from which a loss counts here. See {@link #profitOn}.
 * @param breachedAtMicros 0 unless a breach is in force
 * @param breachMicros the loss that was found then
 * @param liftedAtMicros when an operator last lifted a breach, or 0
 */
public record LossCount(
        long sinceMicros, List<Long> profitMicros, long breachedAtMicros, long breachMicros, long liftedAtMicros) {
    /** Of a trader who has never been in breach. */
    public static final LossCount FIRST = new LossCount(0, List.of(), 0, 0, 0);

    /** For a shard that had yet to be read. */
    public static final long UNREAD = Long.MIN_VALUE;

    /** One trader's new count. It takes effect only in place of the count that it was worked out from. */
    public record Step(String trader, @Nullable LossCount before, LossCount after) {}

    public LossCount breached(long atMicros, long lossMicros) {
        return new LossCount(sinceMicros, profitMicros, atMicros, lossMicros, liftedAtMicros);
    }

    static LossCount lifted(long atMicros) {
        return new LossCount(atMicros, List.of(), 0, 0, atMicros);
    }

    /** A shard that has been added since the count began had no profit then. */
    public long profitOn(int shard) {
        return shard < profitMicros.size() ? profitMicros.get(shard) : profitMicros.isEmpty() ? UNREAD : 0;
    }
}
