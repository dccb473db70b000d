package io.crossvenue.core.lead.jobs;

import io.crossvenue.core.Time;
import java.util.function.BooleanSupplier;

/**
 * One of the passes that a leader makes over its contracts again and again. Tens of thousands take tens of milliseconds, which
 * a busy thread would need long to make up. So the steps are spread over up to a second. See journal/a-full-leader.md.
 */
public final class EvenPass {
    private static final long STEP_EVERY_NS = 2 * Time.MILLIS;
    private static final long SPREAD_MAX_NS = 1_000 * Time.MILLIS;

    private final Time time;
    private final BooleanSupplier step;
    private final Runnable next;
    private final long stepEveryNs;
    private final long pauseNs;
    private long dueNs;

    private EvenPass(Time time, int steps, BooleanSupplier step, long everyNs, Runnable next) {
        this.time = time;
        this.step = step;
        this.next = next;
        stepEveryNs = steps == 0 ? 0 : Math.min(STEP_EVERY_NS, SPREAD_MAX_NS / steps);
        pauseNs = everyNs - steps * stepEveryNs;
        dueNs = time.nowNs();
    }

    /**
     * Takes the first step now, and runs {@code next} after the last.
     *
     * @param steps about how many will follow the first; with 0 the pass is not spread
     * @param step returns whether there is more to do
     * @param everyNs from the start of this pass to {@code next}, if the thread keeps up; at least a second
     */
    public static void run(Time time, int steps, BooleanSupplier step, long everyNs, Runnable next) {
        new EvenPass(time, steps, step, everyNs, next).resume();
    }

    private void resume() {
        time.inSlices(this::stepIfDue);
    }

    /** A pass that has fallen behind goes on at once, so that a full thread does not stretch it. */
    private boolean stepIfDue() {
        if (!step.getAsBoolean()) {
            time.after(pauseNs, next);
            return false;
        }
        dueNs += stepEveryNs;
        long earlyNs = dueNs - time.nowNs();
        if (earlyNs > 0) {
            time.after(earlyNs, this::resume);
        }
        return earlyNs <= 0;
    }
}
