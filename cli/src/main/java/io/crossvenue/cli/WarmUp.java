package io.crossvenue.cli;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.turbo.TurboFilter;
import ch.qos.logback.core.spi.FilterReply;
import io.crossvenue.lab.cluster.Rehearsal;
import io.crossvenue.platform.real.Sandbox;
import io.crossvenue.router.config.RouterConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;
import org.slf4j.Marker;

/** Runs a {@link Rehearsal} beside the real router, which neither its failures nor its log lines reach. */
final class WarmUp {
    private static final org.slf4j.Logger LOG = LoggerFactory.getLogger(WarmUp.class);
    private static final Duration START_AND_STOP_WITHIN = Duration.ofSeconds(20);
    private static final Duration EXIT_WITHIN = Duration.ofSeconds(3);

    private final Duration time;
    private final Sandbox sandbox = new Sandbox("rehearsal");
    private volatile boolean over;

    WarmUp(Duration time) {
        this.time = time;
        over = time.isZero();
    }

    boolean isOver() {
        return over;
    }

    /** Returns once it is over. If the rehearsal fails, drags on or must give way to real {@code trading}, the router goes on as warm as it is. */
    void run(RouterConfig real, CompletableFuture<Void> trading) {
        if (over) {
            trading.cancel(false);
            return;
        }
        ((LoggerContext) LoggerFactory.getILoggerFactory()).addTurboFilter(new Hush());
        Rehearsal rehearsal = new Rehearsal(time, real);
        var unused = sandbox.failure().thenRun(rehearsal::cutShort);
        long startNs = System.nanoTime();
        CompletableFuture<Long> sent = new CompletableFuture<>();
        new Thread(sandbox, () -> play(rehearsal, sent), "rehearsal").start();
        Lifetime.atExit(() -> {
            rehearsal.cutShort();
            within(EXIT_WITHIN, sent);
        });

        long orders = within(
                time.plus(START_AND_STOP_WITHIN), sent.applyToEither(trading.thenApply(none -> 0L), count -> count));
        boolean gaveWay = !trading.cancel(false);
        rehearsal.cutShort();
        over = true;
        if (sandbox.failure().isDone()) {
            LOG.warn(
                    "The warm-up failed, so this router may be slow when it first leads",
                    sandbox.failure().join());
        } else if (gaveWay) {
            LOG.info("Ending the warm-up, because this router leads real orders");
        } else if (!sent.isDone()) {
            LOG.warn("The warm-up is taking too long; going on without it");
        } else {
            LOG.info("Warmed up in {} ms, on {} simulated orders", (System.nanoTime() - startNs) / 1_000_000, orders);
        }
    }

    private void play(Rehearsal rehearsal, CompletableFuture<Long> sent) {
        try {
            sent.complete(rehearsal.run());
        } catch (IOException | InterruptedException | RuntimeException e) {
            sandbox.failure().complete(e);
            sent.complete(0L);
        }
    }

    private static long within(Duration limit, CompletableFuture<Long> sent) {
        return sent.copy()
                .completeOnTimeout(0L, limit.toMillis(), TimeUnit.MILLISECONDS)
                .join();
    }

    private final class Hush extends TurboFilter {
        @Override
        public FilterReply decide(
                Marker marker, Logger logger, Level level, String format, Object[] values, Throwable cause) {
            return sandbox.holdsCurrentThread() ? FilterReply.DENY : FilterReply.NEUTRAL;
        }
    }
}
