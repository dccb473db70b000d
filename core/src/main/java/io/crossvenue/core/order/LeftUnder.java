package io.crossvenue.core.order;

/** The finality that a child's venue had when the child left. An order's own types depend on nothing of the desk's. */
public enum LeftUnder {
    ORDERED,
    DEADLINE,
    NONE
}
