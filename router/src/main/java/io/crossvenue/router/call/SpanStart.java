package io.crossvenue.router.call;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.order.RemovedTrades;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** Refuses a span that begins too early to be whole. */
public record SpanStart(long fromMicros) {
    /** For a statement, which goes by the times of booking. */
    public void requireAfterBookings(RemovedTrades removed) {
        requireAfter(removed.bookedMicros(), removed.untimedMicros());
    }

    /** For an export, which goes by the venues' dates. */
    public void requireAfterTrades(RemovedTrades removed) {
        requireAfter(removed.tradedMicros(), removed.untimedMicros());
    }

    private void requireAfter(long timedMicros, long untimedMicros) {
        long lastMicros = Math.max(timedMicros, untimedMicros);
        if (lastMicros == 0 || lastMicros < fromMicros) {
            return;
        }
        String advice = ", so rows could be missing; begin after " + Instant.EPOCH.plus(lastMicros, ChronoUnit.MICROS);
        Refusal.require(
                timedMicros < untimedMicros, "trades since from are no longer kept (see retentionDays)" + advice);
        throw new Refusal(
                RefusalCode.CONFLICT,
                "the archive has lost orders that may have traded since from, or an earlier release removed them"
                        + advice);
    }
}
