package io.crossvenue.router;

import io.crossvenue.platform.Host;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs what a router does when it reads the desk. Every router has the same desk at every start, so a throw must halt none. */
public final class DeskWatchers {
    private static final Logger LOG = LoggerFactory.getLogger(DeskWatchers.class);

    private DeskWatchers() {}

    public static void run(Host host, Runnable watcher) {
        try {
            watcher.run();
        } catch (RuntimeException failure) {
            LOG.error("ALERT: a watcher of the desk failed, and this router carries on", failure);
            host.count(RouterEvent.WATCHER_FAILED);
        }
    }
}
