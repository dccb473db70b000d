package io.crossvenue.platform.real;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** The limit on this process's open files, {@code ulimit -n}. Every connection counts against it, and so does the log. */
public final class OpenFiles {
    private static final int PENDING_MIN = 16;
    private static final int PENDING_MAX = 1_000;
    private static final int FILES_PER_PENDING = 32;

    private OpenFiles() {}

    public static long max() {
        return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
                ? unix.getMaxFileDescriptorCount()
                : Long.MAX_VALUE;
    }

    /** The size of the {@link PendingConnections} on each port that a {@link RealHost} listens on. */
    public static int pendingMax(long filesMax) {
        return (int) Math.max(PENDING_MIN, Math.min(PENDING_MAX, filesMax / FILES_PER_PENDING));
    }
}
