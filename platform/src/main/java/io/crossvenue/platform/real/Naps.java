package io.crossvenue.platform.real;

import io.netty.channel.SingleThreadEventLoop;
import java.util.concurrent.locks.LockSupport;

/**
 * Spaces out the turns of a busy event loop. While it naps, neither a packet nor another thread's task has to wake it,
 * and the next turn reads and writes each socket once for all that has come. A loop with no work blocks as usual.
 */
final class Naps {
    /** Linux lets a sleep run over by this much, and a shorter one is not worth its system call. */
    private static final long TIMER_SLACK_NS = 50_000;

    private final SingleThreadEventLoop eventLoop;
    private final Runnable nap = this::nap;
    private volatile long turnNs;
    private long turnBeganNs;
    private boolean due;

    Naps(SingleThreadEventLoop eventLoop) {
        this.eventLoop = eventLoop;
    }

    void spaceTurnsBy(long ns) {
        turnNs = ns;
    }

    /** The loop's present turn has work to do. */
    void working() {
        if (!due && turnNs > TIMER_SLACK_NS) {
            due = true;
            turnBeganNs = System.nanoTime();
            eventLoop.executeAfterEventLoopIteration(nap);
        }
    }

    private void nap() {
        due = false;
        long leftNs = turnBeganNs + turnNs - TIMER_SLACK_NS - System.nanoTime();
        if (leftNs > 0) {
            LockSupport.parkNanos(leftNs);
        }
    }
}
