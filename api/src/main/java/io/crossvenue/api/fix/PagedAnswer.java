package io.crossvenue.api.fix;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.order.Order;
import io.crossvenue.router.front.Cursor;
import io.crossvenue.router.front.Front;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A long answer: it walks through a trader's orders no faster than the trader reads, and marks its last report. */
final class PagedAnswer {
    private static final int PAGE_SIZE = 100;
    private static final long CROWDED_WAIT_NS = TimeUnit.MILLISECONDS.toNanos(10);

    private final SessionContext sessionContext;
    private final Consumer<Refusal> failed;
    private @Nullable Line waiting;
    private int lines;

    /** One report, not yet sent. */
    interface Line {
        void send(boolean last);
    }

    PagedAnswer(SessionContext sessionContext, Consumer<Refusal> failed) {
        this.sessionContext = sessionContext;
        this.failed = failed;
    }

    /** Visits orders, newest first. */
    void walk(boolean openOnly, Consumer<Order> visitor, Runnable then) {
        page(openOnly, Cursor.START, visitor, then);
    }

    void add(Line line) {
        if (waiting != null) {
            waiting.send(false);
        }
        waiting = line;
        lines++;
    }

    /** Sends the last report, and returns how many there were. */
    int end() {
        if (waiting != null) {
            waiting.send(true);
        }
        return lines;
    }

    private void page(boolean openOnly, Cursor from, Consumer<Order> visitor, Runnable then) {
        if (sessionContext.sink().crowded()) {
            sessionContext.calls().tasks().later(CROWDED_WAIT_NS, () -> page(openOnly, from, visitor, then));
            return;
        }
        Consumer<Front.Page> visit = page -> {
            Cursor next = page.next();
            page.orders().forEach(visitor);
            if (next != null) {
                sessionContext.calls().tasks().soon(() -> page(openOnly, next, visitor, then));
            } else {
                then.run();
            }
        };
        sessionContext
                .calls()
                .call(
                        () -> sessionContext
                                .front()
                                .orders(sessionContext.trader().name(), openOnly, from, PAGE_SIZE),
                        visit,
                        failed);
    }
}
