package io.crossvenue.venue.config;

/** A way in which a venue misbehaves, for a share of messages. */
public enum Fault {
    LATE_ACK,
    LOST_ACK,
    LATE_ORDER,
    LOST_ORDER,
    LATE_ANSWER,
    LOST_ANSWER,
    LATE_REPORT,
    LOST_REPORT,
    REPEATED_REPORT,
    REJECT,
    VAGUE_REJECT,
    PARTIAL_FILL
}
