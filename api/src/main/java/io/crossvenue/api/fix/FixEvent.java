package io.crossvenue.api.fix;

/** What the traders' FIX port counts. */
public enum FixEvent {
    CONNECTION_REFUSED,
    LOGON_REFUSED,
    KEY_REVOKED,
    /** A session ended by a fault of ours. */
    SESSION_FAILED,
    TOO_MANY_REQUESTS,
    OUTCOME_UNKNOWN,
    /** An order or a replacement that came too late, or whose first copy may have been refused. */
    STALE_REQUEST,
    CLIENT_ID_REUSED
}
