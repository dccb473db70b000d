package io.crossvenue.api.http;

import io.crossvenue.platform.Loop;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Lets one API thread begin only a slice of submits in each turn. That keeps its turns short in an overload, so that
 * cancels, streams and logons stay quick. Otherwise those would time out, and the traders who then move
 * would keep every router overloaded. A connection waits with one request at most, which bounds the queue.
 */
final class Intake {
    static final int SLICE = 32;

    private static final int SLICE_MAX = 128;
    /** Other work must not starve submits, so a slice has one for each such time of the turn before it. */
    private static final long PACE_NS = 2_000_000;

    private final Loop loop;
    private final Set<Runnable> waiting = new LinkedHashSet<>();
    private int sliceLeft = SLICE;

    Intake(Loop loop) {
        this.loop = loop;
    }

    static boolean isFor(HttpRequest head) {
        return head.method().equals(HttpMethod.POST) && head.uri().equals(Routes.ORDERS);
    }

    /** Returns whether the request may begin now. If not, the task runs when it may. */
    boolean enter(Runnable later) {
        if (sliceLeft == 0 || !waiting.isEmpty()) {
            waiting.add(later);
            return false;
        }
        count();
        return true;
    }

    /** The task will not run, and takes nothing from a slice. */
    void withdraw(Runnable later) {
        waiting.remove(later);
    }

    private void count() {
        if (--sliceLeft == 0) {
            long endedNs = loop.nowNs();
            // A timer, unlike a task, lets the loop read its sockets first.
            loop.schedule(0, () -> nextSlice(endedNs));
        }
    }

    private void nextSlice(long lastEndedNs) {
        sliceLeft = (int) Math.max(SLICE, Math.min(SLICE_MAX, (loop.nowNs() - lastEndedNs) / PACE_NS));
        while (sliceLeft > 0 && !waiting.isEmpty()) {
            count();
            Runnable next = waiting.iterator().next();
            waiting.remove(next);
            next.run();
        }
    }
}
