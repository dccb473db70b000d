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
 * @param liftedAtMicros when an operator last lifted a breach, or 0
 * @param awayShards those whose profit is from before that time, because they have not been read since
 */
public record LossCount(
        long sinceMicros,
        List<Long> profitMicros,
        long breachedAtMicros,
        long breachMicros,
        long liftedAtMicros,
        List<Integer> awayShards) {
    /** Of a trader who has never been counted. */
    public static final LossCount FIRST = new LossCount(0, List.of(), 0, 0, 0, List.of());

    /** For a shard that has yet to be read. */
    public static final long UNREAD = Long.MIN_VALUE;

    /** One trader's new count. It takes effect only in place of the count that it was worked out from. */
    public record Step(String trader, @Nullable LossCount before, LossCount after) {}

    public LossCount from(long micros, List<Long> profits, List<Integer> away) {
        return new LossCount(micros, profits, 0, 0, liftedAtMicros, away);
    }

    public LossCount breached(long atMicros, long lossMicros) {
        return new LossCount(sinceMicros, profitMicros, atMicros, lossMicros, liftedAtMicros, awayShards);
    }

    static LossCount lifted(long atMicros) {
        return new LossCount(atMicros, List.of(), 0, 0, atMicros, List.of());
    }

    public boolean isRead() {
        return !profitMicros.isEmpty() && !profitMicros.contains(UNREAD) && awayShards.isEmpty();
    }

    /** A shard that has been added since the count began had no profit then. */
    public long profitOn(int shard) {
        return shard < profitMicros.size() ? profitMicros.get(shard) : profitMicros.isEmpty() ? UNREAD : 0;
    }
}
