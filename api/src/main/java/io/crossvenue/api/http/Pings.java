package io.crossvenue.api.http;

/** Tells from a stream's pings whether its client has gone. */
final class Pings {
    static final int UNANSWERED_MAX = 3;

    private boolean mustAnswer;
    private int unanswered;

    /** A client that asks for heartbeats need not answer. Once it has, its silence means that it has gone. */
    Pings(boolean wantsHeartbeat) {
        mustAnswer = !wantsHeartbeat;
    }

    void answered() {
        mustAnswer = true;
        unanswered = 0;
    }

    /** The client reads, and has yet to come to them. */
    void stillQueued() {
        unanswered = 0;
    }

    /** Counts the next ping. Returns false if the stream should be closed instead. */
    boolean sendAnother() {
        return !mustAnswer || unanswered++ < UNANSWERED_MAX;
    }
}
