package io.crossvenue.core.lead.expiry;

import io.crossvenue.core.lead.expiry.Expiries.Due;
import org.jspecify.annotations.Nullable;

/** Foresees how the cancels of expiring orders would queue at something that passes only so many a second. */
final class CancelQueue {
    private final long gapMicros;
    private final long graceMicros;
    private final long soonMicros;
    private @Nullable Due first;
    private long cancelledAtMicros;
    private @Nullable Crowd worst;

    /** How long the withdrawals of the last crowd will take. */
    private long earlyMicros;

    /** And those of the crowds before it. The last crowd cannot count on that time. */
    private long earlierMicros;

    /** Orders whose cancels would queue behind each other, and how many of those cancels cannot wait until {@code soonMicros}. */
    record Crowd(Due first, Due last, long surplus) {
        boolean covers(Due due) {
            return due.atMicros() >= first.atMicros() && due.atMicros() <= last.atMicros();
        }

        boolean overlaps(Crowd other) {
            return covers(other.first) || other.covers(first);
        }
    }

    CancelQueue(double perSec, long graceMicros, long soonMicros) {
        this.graceMicros = graceMicros;
        gapMicros = (long) Math.ceil(1e6 / perSec);
        this.soonMicros = soonMicros;
    }

    /** With this many cancels, no order that expires after this time could need withdrawing yet. It is 0 if none ever could. */
    long horizonMicros(int cancels) {
        return cancels * gapMicros <= graceMicros ? 0 : soonMicros + cancels * gapMicros;
    }

    /** Adds one of the order's cancels. Earliest first. */
    void add(Due due) {
        if (first == null || due.atMicros() >= cancelledAtMicros) {
            first = due;
            cancelledAtMicros = due.atMicros();
            earlierMicros += earlyMicros;
            earlyMicros = 0;
        }
        cancelledAtMicros += gapMicros;
        long lateMicros = cancelledAtMicros - due.atMicros() - graceMicros;
        earlyMicros = Math.max(earlyMicros, lateMicros);
        long surplus = (lateMicros - Math.max(0, first.atMicros() - soonMicros - earlierMicros)) / gapMicros;
        if (worst == null ? surplus > 0 : worst.first.equals(first) && surplus > worst.surplus) {
            worst = new Crowd(first, due, surplus);
        }
    }

    /** The first crowd that has a surplus, if any does. */
    @Nullable
    Crowd worst() {
        return worst;
    }
}
