package io.crossvenue.server.process;

import io.crossvenue.router.rehearsal.Rehearsal;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.MDC;

/** Runs the {@link Rehearsal} in {@link SpareTime}, once the real router is ready. */
final class BackgroundRehearsal implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(BackgroundRehearsal.class);

    /** {@code logback.xml} drops what a thread logs while this is set. */
    private static final String SILENCED = "rehearsal";

    /** Made at once: a second kind of loop, loaded later, would undo compiled code that counts on there being one. */
    private final Rehearsal rehearsal = new Rehearsal();

    private final Thread thread;

    /** Nothing waits for it, and its failure would cost only speed, so it is not on one of the host's threads. */
    BackgroundRehearsal(BooleanSupplier routerIsReady) {
        thread = new Thread(() -> run(routerIsReady), "rehearsal");
        thread.setDaemon(true);
        thread.start();
    }

    private void run(BooleanSupplier routerIsReady) {
        try {
            while (!routerIsReady.getAsBoolean()) {
                SpareTime.nap();
            }
            long startNs = System.nanoTime();
            try (var unused = MDC.putCloseable(SILENCED, "true")) {
                rehearsal.run(new SpareTime()::await);
            }
            LOG.info("Rehearsed leading, in {} ms", TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs));
        } catch (CancellationException e) {
            LOG.debug("The rehearsal ends with the router");
        } catch (RuntimeException e) {
            LOG.warn("The rehearsal failed, so this router's first takeover will be slower", e);
        }
    }

    @Override
    public void close() {
        thread.interrupt();
    }
}
