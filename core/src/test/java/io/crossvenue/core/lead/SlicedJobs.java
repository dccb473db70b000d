package io.crossvenue.core.lead;

import io.crossvenue.core.Time;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BooleanSupplier;

/** Stands in for a loop's time budget, which the core cannot see: 250 steps a millisecond, in turns. */
final class SlicedJobs {
    static final int STEPS_PER_SLICE = 250;

    private static final long BETWEEN_SLICES_NS = Time.MILLIS;

    private final Time time;
    private final Deque<BooleanSupplier> jobs = new ArrayDeque<>();
    private long sliceBeganNs;
    private int steps;
    private boolean busy;

    SlicedJobs(Time time) {
        this.time = time;
        sliceBeganNs = time.nowNs();
    }

    /** Calls the step until it returns false. */
    void run(BooleanSupplier step) {
        jobs.add(step);
        if (!busy) {
            work();
        }
    }

    private void work() {
        busy = true;
        if (time.nowNs() - sliceBeganNs >= BETWEEN_SLICES_NS) {
            sliceBeganNs = time.nowNs();
            steps = 0;
        }
        for (; steps < STEPS_PER_SLICE && !jobs.isEmpty(); steps++) {
            BooleanSupplier job = jobs.remove();
            if (job.getAsBoolean()) {
                jobs.add(job);
            }
        }
        busy = !jobs.isEmpty();
        if (busy) {
            time.after(BETWEEN_SLICES_NS, this::work);
        }
    }
}
