package io.crossvenue.router.front;

import io.crossvenue.core.Time;
import io.crossvenue.core.order.Order;
import io.crossvenue.platform.Loop;
import io.crossvenue.router.AnswerOptions;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Lets a busy front's streams keep back an immediate order's passing states, which its end will soon replace. Each message
 * costs a write to a trader's socket, and most of such an order's are out of date on arrival. A quiet front holds nothing.
 */
final class StreamHold {
    private static final int SAMPLES_PER_SEC = 10;
    private static final long SAMPLE_NS = 1_000 * Time.MILLIS / SAMPLES_PER_SEC;

    private final Loop loop;
    private final AnswerOptions options;
    private final Deque<Due> due = new ArrayDeque<>();
    private long sampleBeganNs;
    private long changes;
    private boolean busy;

    private record Due(long atNs, Runnable release) {}

    StreamHold(Loop loop, AnswerOptions options) {
        this.loop = loop;
        this.options = options;
        sampleBeganNs = loop.nowNs();
    }

    /** Whether all of these changes may wait. Call it once for each batch that a live stream hears. */
    boolean mayHold(List<Order> orders) {
        long nowNs = loop.nowNs();
        if (nowNs - sampleBeganNs >= SAMPLE_NS) {
            busy = changes * 1_000.0 * Time.MILLIS / (nowNs - sampleBeganNs) >= options.busyChangesPerSec();
            sampleBeganNs = nowNs;
            changes = 0;
        }
        changes += orders.size();
        if (!busy) {
            return false;
        }
        for (Order order : orders) {
            if (!isPassing(order)) {
                return false;
            }
        }
        return true;
    }

    /** Of a batch that may not wait whole: how many at its end may, being new since this version. */
    int newAtEnd(List<Order> orders, long version) {
        int first = orders.size();
        while (busy
                && first > 0
                && isPassing(orders.get(first - 1))
                && orders.get(first - 1).timeline().firstVersion() > version) {
            first--;
        }
        return orders.size() - first;
    }

    /** Runs the task when a hold that begins now is over, or up to a quarter of it sooner, so that holds share timers. */
    void whenOver(Runnable release) {
        if (due.isEmpty()) {
            loop.schedule(holdNs(), this::releaseDue);
        }
        due.add(new Due(loop.nowNs() + holdNs(), release));
    }

    private void releaseDue() {
        long untilNs = loop.nowNs() + holdNs() / 4;
        List<Runnable> over = new ArrayList<>();
        while (!due.isEmpty() && due.getFirst().atNs - untilNs <= 0) {
            over.add(due.removeFirst().release);
        }
        if (!due.isEmpty()) {
            loop.schedule(due.getFirst().atNs - loop.nowNs(), this::releaseDue);
        }
        over.forEach(Runnable::run);
    }

    private static boolean isPassing(Order order) {
        return !order.isFinal() && order.terms().immediate();
    }

    private long holdNs() {
        return options.holdMillis() * Time.MILLIS;
    }
}
