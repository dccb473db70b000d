package io.crossvenue.wire.fix;

import com.paritytrading.philadelphia.FIXConfig;

/**
 * What one end of a FIX connection speaks, and its limits. A connection holds about 2 × fieldsMax × fieldBytesMax bytes.
 *
 * @param beginString such as {@code FIX.4.4} or {@code FIXT.1.1}
 * @param timeDecimals of timestamps that this end writes: 3, or from FIX 5.0 SP2 also 6
 * @param fieldBytesMax 32 at least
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
        int patienceBeats) {
    FIXConfig config() {
        return FIXConfig.newBuilder()
                .setMaxFieldCount(fieldsMax)
                .setFieldCapacity(fieldBytesMax + 1)
                .build();
    }
}
