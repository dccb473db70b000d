package io.crossvenue.replication.peer;

import io.crossvenue.platform.Connection;
import java.nio.ByteBuffer;

/**
 * One bare TCP connection to a silent router's port, which tells a pause from a lost machine. The kernel accepts a connection
 * even while the process is collecting or waiting for a core. A machine that has lost power or is cut off does not.
 */
final class MachineProbe implements Connection.Handler {
    /** Dialling takes a few turns of this process's own threads, however long a full machine makes those. */
    private static final int LOOKS_MIN = 4;

    private final long dueNs;
    private int looks;
    private boolean answered;
    private boolean lost;
    private long lostAtNs;

    /** @param dueNs by when a machine that is up should have answered */
    MachineProbe(long dueNs) {
        this.dueNs = dueNs;
    }

    /** Call it once a beat. */
    void look(long nowNs) {
        if (!lost && !answered && ++looks >= LOOKS_MIN && nowNs - dueNs >= 0) {
            lost = true;
            lostAtNs = nowNs;
        }
    }

    /** Cuts what is left of a silent router's allowance short, at the time when its machine was found to be lost. */
    long leftNs(long allowanceLeftNs, long nowNs) {
        return lost ? Math.min(allowanceLeftNs, lostAtNs - nowNs) : allowanceLeftNs;
    }

    @Override
    public void opened(Connection connection) {
        answered = true;
        lost = false;
        connection.close();
    }

    @Override
    public void received(ByteBuffer bytes) {
        bytes.position(bytes.limit());
    }

    /** A quick failure may be this machine's own, such as a lack of sockets, so it counts as an answer. */
    @Override
    public void closed(String why) {
        answered = true;
    }
}
