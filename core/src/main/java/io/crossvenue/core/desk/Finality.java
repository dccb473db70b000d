package io.crossvenue.core.desk;

/** What makes a venue's "not found" final. */
public enum Finality {
    /** The query followed the order on its connection, or went on a later one. */
    ORDERED,
    /** The answer holds as of a time after the order's last time of entry. */
    DEADLINE,
    /** Nothing does. */
    NONE
}
