package io.crossvenue.core.desk;

import io.crossvenue.core.order.LeftUnder;

/** What makes a venue's "not found" final. */
public enum Finality {
    /** The query followed the order on its connection, or went on a later one. */
    ORDERED,
    /** The answer holds as of a time after the order's last time of entry. */
    DEADLINE,
    /** Nothing does. */
    NONE;

    /** As a child stores it. */
    public LeftUnder stored() {
        return LeftUnder.valueOf(name());
    }

    public static Finality of(LeftUnder stored) {
        return valueOf(stored.name());
    }
}
