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

    /**
     * The same, but the task may pass the loop's other tasks and its unread input. It is for the few steps that a commit waits
     * for, which would otherwise wait for the end of a busy loop's turn.
     */
    default void executeFirst(Runnable task) {
        execute(task);
    }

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

    /** From now on the loop rests after each turn that had work, for as long as this says. Any thread may call it. */
    default void restBetweenTurns(Rest rest) {}

    /**
     * From now on the loop runs this check after each task, timer or read, in place of any earlier one. It is for what cannot wait
     * behind a backlog of them, and must cost next to nothing.
     */
    default void afterEachTask(Runnable check) {}

    /** A number that grows while this thread computes, and stands still while it is blocked. Any thread may ask. */
    default long workDone() {
        return 0;
    }

    /**
     * Spaces out a busy loop's turns, so that more input shares each. Input and timers wait for the end of a rest. There is
     * no rest after a turn that set a timer with no delay, since that stands for work left over.
     */
    interface Rest {
        Rest NONE = turnBeganNs -> 0;

        /** The least time from the start of the turn that is ending to the next. It is asked on the loop. */
        long turnNs(long turnBeganNs);
    }

    /** A task that has not run yet. */
    interface Timer {
        void cancel();
    }
}
