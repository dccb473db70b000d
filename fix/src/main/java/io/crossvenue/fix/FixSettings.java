package io.crossvenue.fix;

/**
 * One end's version of FIX and its limits.
 *
 * @param beginString such as {@code FIX.4.4} or {@code FIXT.1.1}
 * @param timeDecimals of timestamps that this end writes: 3, or from FIX 5.0 SP2 also 6
 * @param fieldsMax in a message that arrives
 * @param fieldBytesMax of text that this end reads or writes. A field that it ignores may be longer.
 * @param backlogBytesMax the connection closes once more than this is waiting for the socket
 * @param logonTimeoutMs how long the other end has for its Logon, once connected
 * @param patienceBeats for how many heartbeat intervals a test request may go unanswered
 */
public record FixSettings(
        String beginString,
        int timeDecimals,
        int fieldsMax,
        int fieldBytesMax,
        long backlogBytesMax,
        int logonTimeoutMs,
        int patienceBeats) {}
