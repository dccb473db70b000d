package io.crossvenue.core.gateway;

/** Whether a venue can be given a new child. */
public enum Availability {
    READY,
    /** Logging on, or out of messages for the moment. An order with nowhere else to go may wait for it. */
    SOON,
    AWAY
}
