package io.crossvenue.platform;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BooleanSupplier;

/**
 * The share of one loop's time that its large jobs get between them. A small job runs at once. When the share is used
 * up, the loop sees to its sockets and timers, and then the jobs take their steps in turn, so none holds up another.
 * Netty bounds nothing of this: it looks at its clock only after every 64 tasks.
 */
public final class TimeBudget {
    static final long PERIOD_NS = 1_000_000;
    static final long SHARE_NS = 500_000;
    /** Bounds a period where the clock cannot: in the simulator, work takes no time. */
    static final int STEPS_MAX = 250;

    private final Loop loop;
    private final Deque<BooleanSupplier> jobs = new ArrayDeque<>();
    private long periodBeganNs;
    private long spentNs;
    private int steps;
    private boolean busy;

    public TimeBudget(Loop loop) {
        this.loop = loop;
    }

    /** See {@link Loop#inSlices}. */
    public void run(BooleanSupplier step) {
        jobs.add(step);
        if (!busy) {
            work();
        }
    }

    private void work() {
        busy = true;
        long nowNs = loop.nowNs();
        if (steps == 0 || (nowNs - periodBeganNs >= PERIOD_NS && spentNs < SHARE_NS)) {
            periodBeganNs = nowNs;
            spentNs = 0;
            steps = 0;
        }
        while (!jobs.isEmpty() && steps < STEPS_MAX && spentNs < SHARE_NS) {
            BooleanSupplier job = jobs.remove();
            if (job.getAsBoolean()) {
                jobs.add(job);
            }
            long beforeNs = nowNs;
            nowNs = loop.nowNs();
            spentNs += nowNs - beforeNs;
            steps++;
        }
        busy = !jobs.isEmpty() || spentNs >= SHARE_NS;
        if (busy) {
            // A timer, unlike a task, lets the loop read its sockets first.
            loop.schedule(Math.max(0, periodBeganNs + PERIOD_NS - nowNs), this::nextPeriod);
        }
    }

    private void nextPeriod() {
        steps = 0;
        work();
    }
}
