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
    CLIENT_ID_REUSED
}
