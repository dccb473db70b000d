package io.crossvenue.router;

/** Branches of the router that healthy trading seldom takes. */
public enum RouterEvent {
    FEED_BROKE,
    FEED_SILENT,
    VENUE_SESSION_LOST,
    VENUES_OUT_OF_REACH,
    HISTORY_LOST,
    CALL_REPEATED_TO_NEW_LEADER,
    CALL_FAILED,
    PROPOSAL_REFUSED,
    STATE_DIFFERED,
    OUTCOME_UNKNOWN,
    REPEAT_FOUND_IN_MEMORY,
    REPEAT_FOUND_IN_ARCHIVE,
    ARCHIVE_CHECK_REPEATED,
    STREAM_RESUMED_FROM_ARCHIVE,
    OVERLOADED
}
