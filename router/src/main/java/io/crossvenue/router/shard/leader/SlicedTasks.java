package io.crossvenue.router.shard.leader;

import io.crossvenue.platform.Loop;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Runs tasks in order, a few in each turn of the loop. A flood of them, as when every stream follows a new leader, then delays nothing else: between two slices come
 * Raft's messages and timers, and the venues' reports.
 */
public final class SlicedTasks {
    static final int TASKS_PER_TURN = 16;

    /** Past this, each task that comes runs the oldest, which slows the reading of the links that bring them. */
    static final int WAITING_MAX = 50_000;

    private final Loop loop;
    private final Deque<Runnable> waiting = new ArrayDeque<>();
    private int ran;

    public SlicedTasks(Loop loop) {
        this.loop = loop;
    }

    /** At once, unless this turn has had its share. */
    public void run(Runnable task) {
        waiting.add(task);
        if (ran < TASKS_PER_TURN || waiting.size() > WAITING_MAX) {
            runOldest();
        }
    }

    private void runOldest() {
        if (ran++ == 0) {
            loop.execute(this::endTurn);
        }
        waiting.remove().run();
    }

    private void endTurn() {
        if (waiting.isEmpty()) {
            ran = 0;
        } else {
            // A timer, unlike a task, lets the loop read its sockets first.
            loop.schedule(0, this::nextTurn);
        }
    }

    private void nextTurn() {
        ran = 0;
        while (ran < TASKS_PER_TURN && !waiting.isEmpty()) {
            runOldest();
        }
    }
}
