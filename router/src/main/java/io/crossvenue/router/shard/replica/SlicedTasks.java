package io.crossvenue.router.shard.replica;

import io.crossvenue.platform.Loop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executor;

/** Runs tasks in order, as one job in the loop's time budget, so that a flood of them delays nothing else. */
final class SlicedTasks implements Executor {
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
        waiting.getFirst().run();
        waiting.removeFirst();
        return !waiting.isEmpty();
    }
}
