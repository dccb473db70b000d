package io.crossvenue.replication.peer;

import java.util.concurrent.TimeUnit;

/**
 * The view of a router that peers turn away because another machine has taken its number. It may take the number back
 * once they have reported for a while that the other is gone, so that a machine started by mistake does not keep it.
 */
final class SeatContest {
    private static final long VACANCY_NS = TimeUnit.SECONDS.toNanos(10);
    /** A refused router dials many times a second, so a longer gap between reports means that it was not listening. */
    private static final long REPORT_GAP_NS = TimeUnit.SECONDS.toNanos(2);

    private boolean everRefused;
    private boolean vacant;
    private long vacantSinceNs;
    private long reportedAtNs;

    /** Takes one peer's refusal, and returns whether the number is now free. */
    boolean refused(boolean holderAbsent, long nowNs) {
        if (!vacant || nowNs - reportedAtNs > REPORT_GAP_NS) {
            vacantSinceNs = nowNs;
        }
        boolean free = holderAbsent && nowNs - vacantSinceNs >= VACANCY_NS;
        everRefused = true;
        vacant = holderAbsent && !free;
        reportedAtNs = nowNs;
        return free;
    }

    boolean everRefused() {
        return everRefused;
    }
}
