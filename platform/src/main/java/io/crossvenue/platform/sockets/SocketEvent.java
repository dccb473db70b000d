package io.crossvenue.platform.sockets;

/** Rare branches, for metrics and for the simulator's coverage. */
public enum SocketEvent {
    /** A loop was full, so its sockets moved to a second thread. */
    MOVED_TO_SECOND_THREAD,
    MOVED_BACK
}
