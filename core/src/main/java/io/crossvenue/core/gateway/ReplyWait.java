package io.crossvenue.core.gateway;

/**
 * What a session's silences have cost over some span.
 *
 * @param messages how many were sent in it
 * @param totalNs how long all messages together waited in the silences that ended in it, if those outlasted a round trip
 */
public record ReplyWait(long messages, long totalNs) {
    public static final ReplyWait NONE = new ReplyWait(0, 0);

    public ReplyWait plus(ReplyWait other) {
        return new ReplyWait(messages + other.messages, totalNs + other.totalNs);
    }

    public long meanNs() {
        return totalNs / Math.max(1, messages);
    }
}
