package io.crossvenue.replication.raft;

import io.microraft.executor.RaftNodeExecutor;
import java.util.concurrent.TimeUnit;

/** Runs MicroRaft's handlers in the caller's turn of the loop, and none of its own background tasks. */
final class InlineExecutor implements RaftNodeExecutor {
    @Override
    public void execute(Runnable task) {
        task.run();
    }

    /** Only its blocking flush comes this way. {@link MicroRaftNode#synced} does that task's other half. */
    @Override
    public void submit(Runnable task) {}

    /** Its timers count whole seconds. {@link Elections} and {@link Leadership} keep time instead. */
    @Override
    public void schedule(Runnable task, long delay, TimeUnit unit) {}
}
