package io.crossvenue.router.shard.leader;

import io.crossvenue.core.Time;
import io.crossvenue.platform.Loop;
import org.jspecify.annotations.Nullable;

/**
 * The timers of one term, which end with it. A timer that stayed on the loop would keep the ended leader in memory, with its
 * copy of every open order. An order sets several, so they form a ring, which takes no search to join or leave.
 */
final class TermTimers {
    private final Loop loop;
    private final TermGuard guard;
    private final Pending ring = new Pending(() -> {});

    TermTimers(Loop loop, TermGuard guard) {
        this.loop = loop;
        this.guard = guard;
    }

    Time.Alarm after(long delayNs, Runnable task) {
        if (guard.over()) {
            return Time.Alarm.NONE;
        }
        Pending added = new Pending(task);
        added.timer = loop.schedule(delayNs, added);
        added.joinBefore(ring);
        return added;
    }

    void cancelAll() {
        while (ring.next.timer != null) {
            ring.next.cancel();
        }
    }

    private final class Pending implements Runnable, Time.Alarm {
        private final Runnable task;
        private Pending previous = this;
        private Pending next = this;

        /** Null once it has run or been cancelled, and for the ring's head. */
        private Loop.@Nullable Timer timer;

        Pending(Runnable task) {
            this.task = task;
        }

        @Override
        public void run() {
            leave();
            guard.execute(task);
        }

        @Override
        public void cancel() {
            if (timer != null) {
                timer.cancel();
                leave();
            }
        }

        private void joinBefore(Pending head) {
            previous = head.previous;
            next = head;
            previous.next = this;
            head.previous = this;
        }

        private void leave() {
            previous.next = next;
            next.previous = previous;
            previous = this;
            next = this;
            timer = null;
        }
    }
}
