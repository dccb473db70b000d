package io.crossvenue.venue.runtime;

import io.crossvenue.platform.Loop;
import java.util.ArrayDeque;
import java.util.Deque;

/** A delay on the way. In an ordered line nothing overtakes. With no delay and nothing ahead, a task runs at once. */
public final class DelayLine {
    private final Loop loop;
    private final boolean ordered;
    private final Deque<Waiting> waiting = new ArrayDeque<>();

    public DelayLine(Loop loop, boolean ordered) {
        this.loop = loop;
        this.ordered = ordered;
    }

    public void after(long delayNs, Runnable task) {
        if (delayNs <= 0 && waiting.isEmpty()) {
            task.run();
        } else if (!ordered) {
            loop.schedule(delayNs, task);
        } else {
            if (waiting.isEmpty()) {
                loop.schedule(delayNs, this::release);
            }
            waiting.add(new Waiting(loop.nowNs() + delayNs, task));
        }
    }

    private void release() {
        while (!waiting.isEmpty()) {
            long leftNs = waiting.element().dueNs - loop.nowNs();
            if (leftNs > 0) {
                loop.schedule(leftNs, this::release);
                return;
            }
            // It leaves the queue only afterward, so that whatever it adds to this line waits its turn.
            waiting.element().task.run();
            waiting.remove();
        }
    }

    private record Waiting(long dueNs, Runnable task) {}
}
