package io.crossvenue.api.fix;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.order.Order;
import io.crossvenue.router.front.Cursor;
import io.crossvenue.router.front.Front;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A long answer: it walks through a trader's orders no faster than the trader reads, and marks its last report. */
final class PagedAnswer {
    private static final int PAGE_SIZE = 100;
    private static final int SLICE = 200;
    private static final long CROWDED_WAIT_NS = TimeUnit.MILLISECONDS.toNanos(10);

    private final SessionContext sessionContext;
    private final Consumer<Refusal> failed;
    /** The newest stays until it is known whether it is the last. */
    private final Deque<Unsent> unsent = new ArrayDeque<>();

    private int lines;

    /** One report, not yet sent. */
    interface Line {
        void send(boolean last);
    }

    private record Unsent(Line line, Runnable release) {
        void send(boolean last) {
            line.send(last);
            release.run();
        }
    }

    PagedAnswer(SessionContext sessionContext, Consumer<Refusal> failed) {
        this.sessionContext = sessionContext;
        this.failed = failed;
    }

    /** Visits orders, newest first. */
    void walk(boolean openOnly, Consumer<Order> visitor, Runnable then) {
        page(openOnly, Cursor.START, visitor, then);
    }

    /** @param release runs once the line has been sent or given up */
    void add(Line line, Runnable release) {
        unsent.add(new Unsent(line, release));
        lines++;
    }

    /** Sends the last report, and returns how many there were. */
    int end() {
        if (!unsent.isEmpty()) {
            unsent.remove().send(true);
        }
        return lines;
    }

    /** One order can have more reports than a session may leave unread. */
    void sendAllButTheNewest(Runnable then) {
        if (!sessionContext.reporter().unsent().isEmpty()) {
            sessionContext.calls().tasks().later(CROWDED_WAIT_NS, () -> sendAllButTheNewest(then));
            return;
        }
        for (int sent = 0; unsent.size() > 1; sent++) {
            boolean crowded = sessionContext.sink().crowded();
            if (crowded || sent == SLICE) {
                sessionContext.calls().tasks().later(crowded ? CROWDED_WAIT_NS : 0, () -> sendAllButTheNewest(then));
                return;
            }
            unsent.remove().send(false);
        }
        then.run();
    }

    private void page(boolean openOnly, Cursor from, Consumer<Order> visitor, Runnable then) {
        if (sessionContext.sink().crowded()) {
            sessionContext.calls().tasks().later(CROWDED_WAIT_NS, () -> page(openOnly, from, visitor, then));
            return;
        }
        Consumer<Front.Page> visit = page -> {
            Cursor next = page.next();
            page.orders().forEach(visitor);
            sendAllButTheNewest(
                    next == null
                            ? then
                            : () -> sessionContext.calls().tasks().soon(() -> page(openOnly, next, visitor, then)));
        };
        sessionContext
                .calls()
                .call(
                        () -> sessionContext
                                .front()
                                .orders(sessionContext.trader().name(), openOnly, from, PAGE_SIZE),
                        visit,
                        refusal -> {
                            unsent.forEach(line -> line.release.run());
                            failed.accept(refusal);
                        });
    }
}
