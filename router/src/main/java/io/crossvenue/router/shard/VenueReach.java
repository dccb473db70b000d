package io.crossvenue.router.shard;

import io.crossvenue.core.Time;
import java.util.function.BooleanSupplier;

/** Gives up the lead when no venue can be reached from this router, since the fault may be in its own network. */
final class VenueReach {
    private static final long CHECK_NS = 250 * Time.MILLIS;
    private static final int CHECKS_AFTER_CONTACT = 2;

    /** Long, because if the venues themselves are down, each leader in turn waits this out. */
    private static final int CHECKS_WITHOUT_CONTACT = 120;

    private final Time time;
    private final BooleanSupplier inReach;
    private final Runnable handOver;
    private int checksLeft = CHECKS_WITHOUT_CONTACT;

    private VenueReach(Time time, BooleanSupplier inReach, Runnable handOver) {
        this.time = time;
        this.inReach = inReach;
        this.handOver = handOver;
    }

    static void watch(Time time, BooleanSupplier inReach, Runnable handOver) {
        time.after(CHECK_NS, new VenueReach(time, inReach, handOver)::check);
    }

    private void check() {
        time.after(CHECK_NS, this::check);
        if (inReach.getAsBoolean()) {
            checksLeft = CHECKS_AFTER_CONTACT;
        } else if (--checksLeft == 0) {
            checksLeft = CHECKS_WITHOUT_CONTACT;
            handOver.run();
        }
    }
}
