package io.crossvenue.replication.raft;

import io.microraft.executor.RaftNodeExecutor;
import io.microraft.impl.task.RaftNodeStatusAwareTask;
import java.lang.reflect.Method;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Runs MicroRaft's handlers in the caller's turn of the loop, and none of its own background tasks. */
final class InlineExecutor implements RaftNodeExecutor {
    private static final Method UNGUARDED = unguarded();

    private final Consumer<Throwable> onFailure;

    InlineExecutor(Consumer<Throwable> onFailure) {
        this.onFailure = onFailure;
    }

    /** A handler's own {@code run} logs what is thrown, and goes on with whatever it had changed by then. */
    @Override
    public void execute(Runnable task) {
        if (!(task instanceof RaftNodeStatusAwareTask)) {
            task.run(); // It reports through a future.
            return;
        }
        try {
            UNGUARDED.invoke(task);
        } catch (ReflectiveOperationException e) {
            onFailure.accept(Objects.requireNonNullElse(e.getCause(), e));
        }
    }

    /** Only its blocking flush comes this way. {@link MicroRaftNode#synced} does that task's other half. */
    @Override
    public void submit(Runnable task) {}

    /** Its timers count whole seconds. {@link Elections} and {@link Leadership} keep time instead. */
    @Override
    public void schedule(Runnable task, long delay, TimeUnit unit) {}

    private static Method unguarded() {
        try {
            Method work = RaftNodeStatusAwareTask.class.getDeclaredMethod("doRun");
            work.setAccessible(true);
            return work;
        } catch (NoSuchMethodException e) {
            throw new LinkageError("MicroRaft has changed", e);
        }
    }
}
