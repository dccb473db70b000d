package io.crossvenue.platform.sockets;

/** Rare branches, for metrics and for the simulator's coverage. */
public enum SocketEvent {
    /** A loop was full, so its sockets moved to a second thread. */
    MOVED_TO_SECOND_THREAD,
    MOVED_BACK,
    /** Bytes that must not arrive late had waited too long for the second thread, so their connection was closed. */
    LATE_WRITE_DROPPED
}
