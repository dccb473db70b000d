package io.crossvenue.venuefix.feed;

/** Whether a venue trades a symbol. */
public enum Trading {
    OPEN,
    CLOSED,
    UNLISTED
}
