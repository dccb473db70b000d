package io.crossvenue.core.lead.jobs;

import io.crossvenue.core.Time;
import java.util.function.BooleanSupplier;

/** Clocks that stand still while one order is planned, which would otherwise read them some hundred times. */
public final class HeldTime implements Time {
    private final Time time;
    /** More than one while an order's plan waits for an earlier order's. */
    private int holds;

    private long nowNs;
    private long wallMicros;
    private long latestMicros;

    public HeldTime(Time time) {
        this.time = time;
    }

    public void hold() {
        if (holds++ > 0) {
            return;
        }

        nowNs = time.nowNs();
        // Read first, so that it is ahead of the other only if the clocks disagree.
        latestMicros = time.latestMicros();
        wallMicros = time.wallMicros();
    }

    public void release() {
        holds--;
    }

    @Override
    public long nowNs() {
        return holds > 0 ? nowNs : time.nowNs();
    }

    @Override
    public long wallMicros() {
        return holds > 0 ? wallMicros : time.wallMicros();
    }

    @Override
    public long latestMicros() {
        return holds > 0 ? latestMicros : time.latestMicros();
    }

    @Override
    public Alarm after(long delayNs, Runnable task) {
        return time.after(delayNs, task);
    }

    @Override
    public void inSlices(BooleanSupplier step) {
        time.inSlices(step);
    }
}
