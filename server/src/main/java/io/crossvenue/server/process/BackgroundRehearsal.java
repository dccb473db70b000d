package io.crossvenue.server.process;

import io.crossvenue.router.rehearsal.Rehearsal;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.MDC;

/**
 * Runs the {@link Rehearsal} with what the real router can spare. It begins once that router is ready, and together with
 * the JVM's compilers it uses a fixed share of the time. So it stands still while they compile for real traffic, as
 * they do after a whole cluster has restarted.
 */
final class BackgroundRehearsal implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(BackgroundRehearsal.class);

    /** {@code logback.xml} drops what a thread logs while this is set. */
    private static final String SILENCED = "rehearsal";

    private static final double CORES = 1.5;
    private static final long NAP_MILLIS = 20;

    /** A compilation is counted only when it ends, and the rehearsal is not to answer for long ones of the past. */
    private static final long DEBT_MAX_NS = TimeUnit.MILLISECONDS.toNanos(300);

    /** Made at once: a second kind of loop, loaded later, would undo compiled code that counts on there being one. */
    private final Rehearsal rehearsal = new Rehearsal();

    private final CompilationMXBean compilers = ManagementFactory.getCompilationMXBean();
    private final Thread thread;
    private long countedAtNs;
    private long compiledMillis;
    private long debtNs;

    /** Nothing waits for it, and its failure would cost only speed, so it is not on one of the host's threads. */
    BackgroundRehearsal(BooleanSupplier routerIsReady) {
        thread = new Thread(() -> run(routerIsReady), "rehearsal");
        thread.setDaemon(true);
        thread.start();
    }

    private void run(BooleanSupplier routerIsReady) {
        try {
            while (!routerIsReady.getAsBoolean()) {
                nap();
            }
            long startNs = System.nanoTime();
            countedAtNs = startNs;
            try (var unused = MDC.putCloseable(SILENCED, "true")) {
                rehearsal.run(this::pace);
            }
            LOG.info("Rehearsed leading, in {} ms", TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs));
        } catch (CancellationException e) {
            LOG.debug("The rehearsal ends with the router");
        } catch (RuntimeException e) {
            LOG.warn("The rehearsal failed, so this router's first takeover will be slower", e);
        }
    }

    private void pace() {
        for (count(true); debtNs > 0; count(false)) {
            nap();
        }
    }

    private void count(boolean worked) {
        long elapsedNs = System.nanoTime() - countedAtNs;
        long compilingMillis = compilers.getTotalCompilationTime() - compiledMillis;
        countedAtNs += elapsedNs;
        compiledMillis += compilingMillis;
        long spentNs = (worked ? elapsedNs : 0) + TimeUnit.MILLISECONDS.toNanos(compilingMillis);
        debtNs = Math.max(-DEBT_MAX_NS, Math.min(debtNs + spentNs - (long) (CORES * (double) elapsedNs), DEBT_MAX_NS));
    }

    private static void nap() {
        try {
            Thread.sleep(NAP_MILLIS);
        } catch (InterruptedException e) {
            throw new CancellationException();
        }
    }

    @Override
    public void close() {
        thread.interrupt();
    }
}
