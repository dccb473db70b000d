package io.crossvenue.venue.config;

import java.util.EnumSet;
import java.util.List;

/** A way in which a venue misbehaves, for a share of messages or fills. */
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
    PARTIAL_FILL,
    BUST,
    PRICE_CORRECTION;

    /** Those that strike a message, and not a fill that has been made. */
    public static final List<Fault> OF_MESSAGES = List.copyOf(EnumSet.range(LATE_ACK, PARTIAL_FILL));
}
