package io.crossvenue.lab.client;

import io.crossvenue.lab.traffic.PlannedOrder;
import java.util.List;

/**
 * One trader's connection to one router. It never reconnects or repeats anything: when it fails it says {@code down},
 * and the trader opens another. All calls and callbacks are on one loop, and no callback comes during a call.
 *
 * <p>A request may be made before the line is up, and never waits for an earlier one's answer. Its {@link ReplyListener} may be
 * left uncalled if the line goes down or is closed, or if the outcome is given to {@link Listener#streamed} instead.
 */
public interface TraderLine {
    void submit(PlannedOrder order, ReplyListener answer);

    void cancel(PlannedOrder order, String orderId, ReplyListener answer);

    /** The listener hears nothing more. */
    void close();

    /** Hears what the router says unasked. */
    interface Listener {
        /** Logged on and caught up: every change from now on will be streamed. */
        void up();

        /** The first word of an order acknowledges it. */
        void streamed(OrderUpdate order);

        /** An order's state from a look-up that began at {@code askedMicros}, which the stream may have overtaken. */
        void read(OrderUpdate order, long askedMicros);

        /** Where a later line should resume, for interfaces that have cursors. */
        void reached(String cursor);

        /** Called at most once, and last. */
        void down(String why);
    }

    /**
     * What the trader's earlier lines left off with.
     *
     * @param cursor empty if no line gave one
     * @param open acknowledged orders that were not yet heard to be final
     */
    record Resume(String cursor, List<Open> open) {}

    /** An acknowledged order. */
    record Open(PlannedOrder order, String orderId) {}
}
