package io.crossvenue.platform.real;

import io.crossvenue.platform.Loop;
import io.netty.channel.SingleThreadEventLoop;
import java.util.concurrent.locks.LockSupport;

/**
 * Spaces out the turns of a busy event loop. While it rests, neither a packet nor another thread's task has to wake it,
 * and the next turn reads and writes each socket once for all that has come. A loop with no work blocks as usual.
 */
final class Rests {
    /** Linux lets a sleep run over by this much, and a shorter one is not worth its system call. */
    private static final long TIMER_SLACK_NS = 50_000;

    private final SingleThreadEventLoop eventLoop;
    private final Runnable endTurn = this::endTurn;
    private volatile Loop.Rest rest = Loop.Rest.NONE;
    private long turnBeganNs;
    private boolean inTurn;
    private boolean workLeft;

    Rests(SingleThreadEventLoop eventLoop) {
        this.eventLoop = eventLoop;
    }

    void follow(Loop.Rest newRest) {
        rest = newRest;
    }

    /** The loop's present turn has work to do. */
    void working() {
        if (!inTurn && !rest.equals(Loop.Rest.NONE)) {
            inTurn = true;
            turnBeganNs = System.nanoTime();
            eventLoop.executeAfterEventLoopIteration(endTurn);
        }
    }

    /** The next turn should follow at once. */
    void workLeft() {
        workLeft = true;
    }

    private void endTurn() {
        long turnNs = workLeft ? 0 : rest.turnNs(turnBeganNs);
        inTurn = false;
        workLeft = false;
        long leftNs = turnNs == 0 ? 0 : turnBeganNs + turnNs - System.nanoTime();
        if (leftNs > TIMER_SLACK_NS) {
            LockSupport.parkNanos(leftNs);
        }
    }
}
