package io.crossvenue.router.venues;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** Whether one leader keeps up with what its venues send. Their connections tell it, and new orders give way while it does not. */
public final class ReportBacklog {
    private final LongSupplier nowNs;
    private final BooleanSupplier awaited;
    private final BooleanSupplier full;

    /** When each connection that is behind fell behind, the earliest first. */
    private final Map<Object, Long> sinceNs = new LinkedHashMap<>();

    /** @param awaited whether no order can be taken until the venues have been heard */
    public ReportBacklog(LongSupplier nowNs, BooleanSupplier awaited) {
        this(nowNs, awaited, () -> false);
    }

    /** @param full whether no more should be read for now */
    ReportBacklog(LongSupplier nowNs, BooleanSupplier awaited, BooleanSupplier full) {
        this.full = full;
        this.nowNs = nowNs;
        this.awaited = awaited;
    }

    /** The longest that one connection has now had reports left over after each turn, or -1 if none has any. */
    public long lastedNs() {
        return sinceNs.isEmpty()
                ? -1
                : nowNs.getAsLong() - sinceNs.values().iterator().next();
    }

    boolean isFull() {
        return full.getAsBoolean();
    }

    boolean isAwaited() {
        return awaited.getAsBoolean();
    }

    void fellBehind(Object connection) {
        sinceNs.put(connection, nowNs.getAsLong());
    }

    void caughtUp(Object connection) {
        sinceNs.remove(connection);
    }
}
