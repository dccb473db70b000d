package io.crossvenue.router.venues;

import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** Whether one leader keeps up with what its venues send. Their connections tell it, and new orders give way while it does not. */
public final class ReportBacklog {
    private final LongSupplier nowNs;
    private final BooleanSupplier awaited;
    private int connections;
    private long sinceNs;

    /** @param awaited whether no order can be taken until the venues have been heard */
    public ReportBacklog(LongSupplier nowNs, BooleanSupplier awaited) {
        this.nowNs = nowNs;
        this.awaited = awaited;
    }

    /** For how long some connection has had reports left over after each turn, or -1 if none has. */
    public long lastedNs() {
        return connections == 0 ? -1 : nowNs.getAsLong() - sinceNs;
    }

    boolean isAwaited() {
        return awaited.getAsBoolean();
    }

    void fellBehind() {
        if (connections++ == 0) {
            sinceNs = nowNs.getAsLong();
        }
    }

    void caughtUp() {
        connections--;
    }
}
