package io.crossvenue.replication.peer;

/** Tells when a link's reader is too far behind. One frame of any length must still get through. */
final class Backlog {
    private static final long BYTES_MAX = 64 << 20;

    private long longestFrame;

    /** Call it after each send, with all that then waits. */
    boolean overflows(int frameBytes, long waitingBytes) {
        longestFrame = Math.min(Math.max(longestFrame, frameBytes), waitingBytes);
        return waitingBytes - longestFrame > BYTES_MAX;
    }
}
