package io.crossvenue.platform;

import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/**
 * One thread that owns some state, with its clocks and timers. Only {@link #execute} and the clocks may be called from
 * other threads. A task that throws halts the process.
 */
public interface Loop extends Executor {
    /** Monotonic time. Only differences mean anything. */
    long nowNs();

    /** This process's idea of the time since the epoch. It may be wrong, and may jump. */
    long wallMicros();

    /** Runs the task after the input that is ready now has been handled, in the order of submission. */
    @Override
    void execute(Runnable task);

    Timer schedule(long delayNs, Runnable task);

    /**
     * Calls the step until it returns false, within the {@link TimeBudget} that all such jobs of this loop share. The first
     * steps may run before this returns. Keep a step to some tens of microseconds, such as one order or one page.
     */
    default void inSlices(BooleanSupplier step) {
        inSlices(step.getClass(), step);
    }

    /** The same for a step that wraps another. The kind is that one's class, and so tells where in the code it was made. */
    void inSlices(Class<?> kind, BooleanSupplier step);

    /**
     * Asks that a turn which has had work be followed by the next no sooner than this after its start, so that more input
     * shares each turn. Timers may be as much later. It is 0 at first, and any thread may set it.
     */
    default void napBetweenTurns(long ns) {}

    /** A number that grows while this thread computes, and stands still while it is blocked. Any thread may ask. */
    default long workDone() {
        return 0;
    }

    /** A task that has not run yet. */
    interface Timer {
        void cancel();
    }
}
