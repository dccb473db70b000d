package io.crossvenue.venue.gateway;

import io.crossvenue.venue.runtime.DelayLine;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** One SenderCompID's connections. */
final class DeskSession {
    final String name;
    /**
     * On an ordered venue, logons take this delay line too. So whatever was read from an old connection reaches the engine
     * before the new one is answered.
     */
    final DelayLine inbound;

    private final Deque<OrderLink> links = new ArrayDeque<>();

    DeskSession(String name, DelayLine inbound) {
        this.name = name;
        this.inbound = inbound;
    }

    void add(OrderLink link) {
        links.add(link);
    }

    void remove(OrderLink link) {
        links.remove(link);
    }

    /** The open connection that logged on last. */
    @Nullable
    OrderLink current() {
        for (Iterator<OrderLink> newest = links.descendingIterator(); newest.hasNext(); ) {
            OrderLink link = newest.next();
            if (link.fix.isOpen()) {
                return link;
            }
        }
        return null;
    }
}
