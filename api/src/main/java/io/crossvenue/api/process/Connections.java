package io.crossvenue.api.process;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** How many connections traders may have. They must never use up the files that the log and the archive need. */
record Connections(int http, int fix) {
    static final Connections FULL = new Connections(40_000, 10_000);

    private static final Logger LOG = LoggerFactory.getLogger(Connections.class);

    /** Of the open files, one in this many is kept from traders. */
    private static final int KEPT = 8;

    static Connections ofThisProcess() {
        if (!(ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix)) {
            return FULL;
        }
        Connections fitted = within(unix.getMaxFileDescriptorCount());
        if (!fitted.equals(FULL)) {
            LOG.info(
                    "The limit on open files (ulimit -n) leaves room for {} HTTP and {} FIX connections",
                    fitted.http,
                    fitted.fix);
        }
        return fitted;
    }

    static Connections within(long filesMax) {
        long room = filesMax - filesMax / KEPT;
        int wanted = FULL.http + FULL.fix;
        return room >= wanted
                ? FULL
                : new Connections((int) (room * FULL.http / wanted), (int) (room * FULL.fix / wanted));
    }
}
