package io.crossvenue.platform;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * The share of one loop's time that its large jobs get between them. A small job runs at once. When the share is used
 * up, the loop sees to its sockets and timers, and then the jobs take their steps in turn. Each kind of job has one
 * turn, so a job for each of thousands of contracts cannot starve the one for expiries or the one for streams.
 * Netty bounds nothing of this: it looks at its clock only after every 64 tasks.
 */
public final class TimeBudget {
    static final long PERIOD_NS = 1_000_000;
    static final long SHARE_NS = 500_000;
    /** Bounds a period where the clock cannot: in the simulator, work takes no time. */
    static final int STEPS_MAX = 250;

    /** On a loop whose turns are long, the jobs get a quarter of the time that they waited, up to this many shares. */
    static final int SHARES_MAX = 100;

    private final Loop loop;
    private final Map<Class<?>, Deque<BooleanSupplier>> jobsByKind = new HashMap<>();
    /** The kinds that have jobs. */
    private final Deque<Deque<BooleanSupplier>> turns = new ArrayDeque<>();

    private long periodBeganNs;
    private long spentNs;
    private int steps;
    private long shares = 1;
    private boolean busy;

    public TimeBudget(Loop loop) {
        this.loop = loop;
    }

    /** See {@link Loop#inSlices}. */
    public void run(Class<?> kind, BooleanSupplier step) {
        Deque<BooleanSupplier> jobs = jobsByKind.computeIfAbsent(kind, unused -> new ArrayDeque<>());
        if (jobs.isEmpty()) {
            turns.add(jobs);
        }
        jobs.add(step);
        if (!busy) {
            work(1);
        }
    }

    private void work(long sharesOfNewPeriod) {
        busy = true;
        long nowNs = loop.nowNs();
        if (steps == 0 || (nowNs - periodBeganNs >= PERIOD_NS && spentNs < shares * SHARE_NS)) {
            shares = sharesOfNewPeriod;
            periodBeganNs = nowNs;
            spentNs = 0;
            steps = 0;
        }
        while (!turns.isEmpty() && steps < shares * STEPS_MAX && spentNs < shares * SHARE_NS) {
            step(turns.remove());
            long beforeNs = nowNs;
            nowNs = loop.nowNs();
            spentNs += nowNs - beforeNs;
            steps++;
        }
        busy = !turns.isEmpty() || spentNs >= shares * SHARE_NS;
        if (busy) {
            // A timer, unlike a task, lets the loop read its sockets first.
            long leftNs = nowNs;
            loop.schedule(Math.max(0, periodBeganNs + PERIOD_NS - nowNs), () -> nextPeriod(leftNs));
        }
    }

    /** The job stays in its queue meanwhile, so that a job of the same kind which it starts adds no second turn. */
    private void step(Deque<BooleanSupplier> jobs) {
        BooleanSupplier job = jobs.getFirst();
        boolean more = job.getAsBoolean();
        jobs.removeFirst();
        if (more) {
            jobs.add(job);
        }
        if (!jobs.isEmpty()) {
            turns.add(jobs);
        }
    }

    /** A fixed share for each turn would be next to nothing on an overloaded loop, and expiries would fall seconds behind. */
    private void nextPeriod(long leftNs) {
        steps = 0;
        work(Math.max(1, Math.min(SHARES_MAX, (loop.nowNs() - leftNs) / 4 / SHARE_NS)));
    }
}
