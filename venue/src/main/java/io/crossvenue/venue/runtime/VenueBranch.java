package io.crossvenue.venue.runtime;

/** The rare things that a venue does, other than faults. */
public enum VenueBranch {
    CONNECTION_REPLACED,
    LOGON_REFUSED,
    RATE_LIMITED,
    PAST_LAST_ENTRY,
    CHILD_EXPIRED,
    SELF_TRADE,
    CANCEL_LOST_TO_FILL,
    ANSWER_PAGED
}
