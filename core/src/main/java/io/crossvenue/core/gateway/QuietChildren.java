package io.crossvenue.core.gateway;

import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.Order;
import java.util.HashMap;
import java.util.Map;

/**
 * One venue's children that rest with nothing outstanding, as a standby knows them from the log. It can send nothing.
 * The {@link Gateway} of the term that the standby wins takes them all in one step.
 */
public final class QuietChildren {
    final Map<String, ChildWatch> watches = new HashMap<>();
    final WatchList inOrder = new WatchList();
    final ReservedCancels reservedCancels = new ReservedCancels();

    public void add(Order order, Child child, long nowNs) {
        ChildWatch watch = new ChildWatch(order, child, nowNs);
        watches.put(child.id(), watch);
        inOrder.add(watch);
        reservedCancels.reserve(watch);
    }

    public void remove(String childId) {
        ChildWatch watch = watches.remove(childId);
        if (watch != null) {
            watch.unlink();
            reservedCancels.release(watch);
        }
    }
}
