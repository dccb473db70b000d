package io.crossvenue.server.process;

import io.crossvenue.platform.real.OpenFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** How many connections callers may have. They must never use up the files that the log and the archive need. */
record Connections(int http, int fix) {
    static final Connections FULL = new Connections(40_000, 10_000);

    private static final Logger LOG = LoggerFactory.getLogger(Connections.class);

    /** Of the open files, at least one in this many is kept from callers. */
    private static final int KEPT = 8;

    /** Jars and event loops; then a shard's log, archive, venues and links to other routers. */
    private static final int FILES_OF_PROCESS = 160;

    private static final int FILES_OF_SHARD = 96;

    /** Those of the peer port and the FIX port. HTTP's is within its own share. */
    private static final int LISTENING_PORTS = 2;

    private static final int ROOM_MIN = 50;

    static Connections ofThisProcess(int shards) {
        Connections fitted = within(OpenFiles.max(), shards);
        if (!fitted.equals(FULL)) {
            LOG.info(
                    "The limit on open files (ulimit -n) leaves room for {} HTTP and {} FIX connections",
                    fitted.http,
                    fitted.fix);
        }
        return fitted;
    }

    static Connections within(long filesMax, int shards) {
        long needed = FILES_OF_PROCESS
                + (long) FILES_OF_SHARD * shards
                + LISTENING_PORTS * (long) OpenFiles.pendingMax(filesMax);
        long room = Math.max(ROOM_MIN, filesMax - Math.max(filesMax / KEPT, needed));
        int wanted = FULL.http + FULL.fix;
        return room >= wanted
                ? FULL
                : new Connections((int) (room * FULL.http / wanted), (int) (room * FULL.fix / wanted));
    }
}
