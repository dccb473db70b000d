package io.crossvenue.api.http;

import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import java.util.concurrent.Executor;

/**
 * An API thread's event loop, which finishes the work that it has before it reads more. Answers, stream messages and timers
 * are all tasks. Netty reads every ready socket in each turn and then gives tasks a fixed time, so with thousands of busy
 * connections they would queue without bound. Here no task waits for more than one turn.
 */
class ApiEventLoop extends SingleThreadIoEventLoop {
    /** For the tasks that tasks add. Netty's default would let them keep the loop from its sockets for a whole second. */
    private static final long FOLLOW_UPS_MILLIS = 1;

    private static final int TASKS_BETWEEN_CLOCK_READS = 64;

    ApiEventLoop(IoEventLoopGroup group, Executor thread, IoHandlerFactory io) {
        super(group, thread, io, Integer.MAX_VALUE, RejectedExecutionHandlers.reject(), FOLLOW_UPS_MILLIS);
    }

    /**
     * The follow-ups of a long queue get as much time again as the queue took. Timers are looked at once in a turn, since
     * requests are dated on the assumption that the sockets are read between two ticks of a timer.
     */
    @Override
    protected boolean runAllTasks(long followUpsNs) {
        long beganNs = ticker().nanoTime();
        for (Runnable timer = pollScheduledTask(beganNs); timer != null; timer = pollScheduledTask(beganNs)) {
            addTask(timer);
        }
        boolean any = hasTasks();
        runTasks(pendingTasks());
        long nowNs = ticker().nanoTime();
        long untilNs = nowNs + followUpsNs + (nowNs - beganNs);
        // hasTasks() is no guide here, since it counts those that wait for the end of the turn.
        while (runTasks(TASKS_BETWEEN_CLOCK_READS) && ticker().nanoTime() - untilNs < 0) {}
        afterRunningAllTasks();
        if (any) {
            updateLastExecutionTime();
        }
        return any;
    }

    /** Returns false if they ran out. */
    private boolean runTasks(int most) {
        for (int left = most; left > 0; left--) {
            Runnable task = pollTask();
            if (task == null) {
                return false;
            }
            safeExecute(task);
        }
        return true;
    }
}
