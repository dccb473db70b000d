package io.crossvenue.router.shard.replica;

import io.crossvenue.platform.Loop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executor;

/** Runs tasks in order, as one job in the loop's time budget, so that a flood of them delays nothing else. */
final class SlicedTasks implements Executor {
    /** Jobs take their steps in turn, and most tasks are far shorter than another job's step. */
    private static final long STEP_NS = 200_000;

    private static final int TASKS_IN_A_STEP = 32;

    private final Loop loop;
    private final Deque<Runnable> waiting = new ArrayDeque<>();

    SlicedTasks(Loop loop) {
        this.loop = loop;
    }

    @Override
    public void execute(Runnable task) {
        waiting.add(task);
        if (waiting.size() == 1) {
            loop.inSlices(this::runOldest);
        }
    }

    private boolean runOldest() {
        long beganNs = loop.nowNs();
        int left = TASKS_IN_A_STEP;
        do {
            waiting.getFirst().run();
            waiting.removeFirst();
        } while (!waiting.isEmpty() && --left > 0 && loop.nowNs() - beganNs < STEP_NS);
        return !waiting.isEmpty();
    }
}
