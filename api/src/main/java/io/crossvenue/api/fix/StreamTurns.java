package io.crossvenue.api.fix;

import io.crossvenue.api.StreamBacklog;
import io.crossvenue.api.fix.report.UnsentReports;
import io.crossvenue.core.ledger.OrderWeight;
import io.crossvenue.core.order.Order;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/**
 * Keeps a session's stream in order while an order with a long history is told in slices, at its reader's pace. Told at once, such
 * an order would hold up the whole thread, and overrun the socket's limit at every logon.
 */
final class StreamTurns {
    private static final int WAITING_MAX = 40_000;
    private static final int SLICE = 200;
    private static final String TOO_SLOW = "reports are not being read fast enough; log on again";

    private final SessionTasks tasks;
    private final UnsentReports unsent;
    private final Deque<Runnable> waiting = new ArrayDeque<>();
    private final StreamBacklog backlog;

    /** The newest waiting state of each order, by its id. Older states share most of its memory. */
    private final Map<String, Order> held = new HashMap<>();

    private long heldBytes;
    private boolean behind;

    StreamTurns(SessionTasks tasks, UnsentReports unsent, StreamBacklog backlog) {
        this.backlog = backlog;
        this.tasks = tasks;
        this.unsent = unsent;
        unsent.onWaiting(() -> {
            if (!behind) {
                goOnIfBehind(0);
            }
        });
    }

    /** Whether the stream should fetch no more for now. */
    boolean full() {
        return behind || tasks.session().crowded();
    }

    /** Runs the task once the reports of all earlier ones have been sent. */
    void take(Runnable task) {
        if (!behind) {
            tasks.run(task);
        } else if (waiting.size() < WAITING_MAX) {
            waiting.add(task);
        } else {
            tasks.session().end(TOO_SLOW);
        }
    }

    /** The same for a task that keeps this order in memory. */
    void take(Order order, Runnable task) {
        if (!behind) {
            tasks.run(task);
        } else if (tasks.session().active()) {
            Order older = held.put(order.id(), order);
            heldBytes += OrderWeight.of(order) - (older == null ? 0 : OrderWeight.of(older));
            if (backlog.mayHold(heldBytes)) {
                take(() -> {
                    told(order);
                    task.run();
                });
            } else {
                tasks.session().end(TOO_SLOW);
            }
        }
    }

    void close() {
        waiting.clear();
        held.clear();
        backlog.release();
    }

    private void told(Order order) {
        Order newest = held.get(order.id());
        if (newest != null && newest.version() == order.version()) {
            held.remove(order.id());
            heldBytes -= OrderWeight.of(newest);
            backlog.mayHold(heldBytes);
        }
    }

    private void slice() {
        for (int step = 0;
                step < SLICE && tasks.session().active() && !tasks.session().crowded();
                step++) {
            if (!unsent.isEmpty()) {
                unsent.sendNext();
            } else if (!waiting.isEmpty()) {
                waiting.remove().run();
            }
        }
        goOnIfBehind(tasks.session().crowded() ? TradingSession.WAIT_NS : 0);
    }

    private void goOnIfBehind(long afterNs) {
        behind = !unsent.isEmpty() || !waiting.isEmpty();
        if (behind) {
            tasks.later(afterNs, this::slice);
        }
    }
}
