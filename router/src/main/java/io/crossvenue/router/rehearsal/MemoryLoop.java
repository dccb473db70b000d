package io.crossvenue.router.rehearsal;

import io.crossvenue.platform.DueTask;
import io.crossvenue.platform.Loop;
import io.crossvenue.platform.TimeBudget;
import java.util.ArrayDeque;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.BooleanSupplier;

/** Every thread of a rehearsal, run on the caller's. Its clock jumps to the next timer, so nothing waits. */
final class MemoryLoop implements Loop {
    private static final long START_MICROS = 1_800_000_000_000_000L;

    /** Each task takes some time, so that {@link #runFor} returns even if tasks make each other for ever. */
    private static final long TASK_NS = 1_000;

    private final Queue<Runnable> ready = new ArrayDeque<>();
    private final Queue<DueTask> timers = new PriorityQueue<>();
    private final TimeBudget budget = new TimeBudget(this);
    private long nowNs;
    private long timersMade;

    void runFor(long spanNs) {
        long endNs = nowNs + spanNs;
        while (nowNs < endNs) {
            Runnable task = ready.poll();
            if (task == null) {
                DueTask next = timers.peek();
                nowNs = Math.max(nowNs, next == null ? endNs : Math.min(next.atNs, endNs));
                task = next != null && next.atNs <= nowNs ? timers.remove() : null;
            }
            if (task != null) {
                task.run();
                nowNs += TASK_NS;
            }
        }
    }

    @Override
    public long nowNs() {
        return nowNs;
    }

    @Override
    public long wallMicros() {
        return START_MICROS + nowNs / 1_000;
    }

    @Override
    public void execute(Runnable task) {
        ready.add(task);
    }

    @Override
    public void inSlices(Class<?> kind, BooleanSupplier step) {
        budget.run(kind, step);
    }

    @Override
    public Timer schedule(long delayNs, Runnable task) {
        DueTask due = new DueTask(nowNs + Math.min(delayNs, Long.MAX_VALUE / 2), timersMade++, task);
        timers.add(due);
        return due;
    }
}
