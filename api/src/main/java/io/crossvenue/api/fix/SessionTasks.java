package io.crossvenue.api.fix;

import io.crossvenue.api.fix.session.AcceptorSession;
import io.crossvenue.platform.Host;
import io.crossvenue.platform.Loop;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a session's work while it is open. A task that throws ends the session and not the router: the trader's message
 * may be the cause, and the trader would take it to every other router in turn.
 */
record SessionTasks(Host host, Loop loop, AcceptorSession session) {
    private static final Logger LOG = LoggerFactory.getLogger(SessionTasks.class);

    void run(Runnable task) {
        if (session.active()) {
            try {
                task.run();
            } catch (RuntimeException e) {
                LOG.error("A FIX session failed", e);
                host.count(FixEvent.SESSION_FAILED);
                session.end("internal error; log on again");
            }
        }
    }

    void soon(Runnable task) {
        loop.execute(() -> run(task));
    }

    void later(long delayNs, Runnable task) {
        loop.schedule(delayNs, () -> run(task));
    }
}
