package io.crossvenue.core.order;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.RefusalCode;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

/**
 * How recent the trades can be that a list of orders lacks, because the archive no longer has them. Each time is 0 if there are none.
 *
 * @param bookedMicros the latest booking of any order that was removed for its age
 * @param tradedMicros the same by the venues' dates
 * @param untimedMicros orders that were lost, or removed by a release up to 0.5.0, are no later than this
 */
public record RemovedTrades(long bookedMicros, long tradedMicros, long untimedMicros) {
    public static final RemovedTrades NONE = new RemovedTrades(0, 0, 0);

    public RemovedTrades and(RemovedTrades other) {
        return new RemovedTrades(
                Math.max(bookedMicros, other.bookedMicros),
                Math.max(tradedMicros, other.tradedMicros),
                Math.max(untimedMicros, other.untimedMicros));
    }

    public RemovedTrades untimedAtMost(long micros) {
        return new RemovedTrades(bookedMicros, tradedMicros, Math.min(untimedMicros, micros));
    }

    /** Throws a {@link Refusal} if a statement from this time on could lack a trade. */
    public void requireNoneBookedSince(long fromMicros) {
        requireBefore(fromMicros, bookedMicros);
    }

    /** The same for an export, which goes by the venues' dates. */
    public void requireNoneTradedSince(long fromMicros) {
        requireBefore(fromMicros, tradedMicros);
    }

    private void requireBefore(long fromMicros, long latestMicros) {
        long lastMicros = Math.max(latestMicros, untimedMicros);
        if (lastMicros == 0 || lastMicros < fromMicros) {
            return;
        }
        String advice = ", so rows could be missing; begin after " + Instant.EPOCH.plus(lastMicros, ChronoUnit.MICROS);
        Refusal.require(
                latestMicros < untimedMicros, "trades since from are no longer kept (see retentionDays)" + advice);
        throw new Refusal(
                RefusalCode.CONFLICT,
                "the archive has lost orders that may have traded since from, or an earlier release removed them"
                        + advice);
    }
}
