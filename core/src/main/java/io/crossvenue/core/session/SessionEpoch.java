package io.crossvenue.core.session;

/**
 * Dates a call of a FIX session without any clock. A shard that has logged one epoch of a session takes no order or
 * replacement with an earlier one, so calls that are held up somewhere can no longer take effect. It is stored.
 *
 * @param logon rises with each Logon of the trader's
 * @param raises how often the connection has left its own unanswered calls behind
 */
public record SessionEpoch(FixSession.Id session, long logon, long raises) {
    public SessionEpoch raised() {
        return new SessionEpoch(session, logon, raises + 1);
    }

    boolean isBefore(SessionEpoch other) {
        return logon < other.logon || (logon == other.logon && raises < other.raises);
    }
}
