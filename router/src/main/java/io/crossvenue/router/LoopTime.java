package io.crossvenue.router;

import io.crossvenue.core.Time;
import io.crossvenue.platform.Loop;
import java.util.function.BooleanSupplier;

/** A loop's own clocks and timers, for work that belongs to no leader's term. */
public record LoopTime(Loop loop) implements Time {
    @Override
    public long nowNs() {
        return loop.nowNs();
    }

    @Override
    public long wallMicros() {
        return loop.wallMicros();
    }

    @Override
    public Alarm after(long delayNs, Runnable task) {
        return loop.schedule(delayNs, task)::cancel;
    }

    @Override
    public void inSlices(BooleanSupplier step) {
        loop.inSlices(step);
    }
}
